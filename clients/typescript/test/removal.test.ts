// A client whose urls still have a removed node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Code, ConnectError, type ConnectRouter } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";

import { TransactionService } from "../src/gen/fencetx/v1/transaction_pb.js";
import { Client } from "../src/index.js";

async function startNode(t: TestContext, routes: (router: ConnectRouter) => void): Promise<string> {
  const server = createServer(connectNodeAdapter({ routes })).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a client does not fail over to a node that a member has reported as removed", async (t) => {
  let removedRequestCount = 0;
  const member = { membership: 4, describedMembership: 0, failureCount: 0, removedUrls: [] as string[] };
  const removedUrl = await startNode(t, (router) => router.service(TransactionService, { readRange: () => ({ timestamp: BigInt(++removedRequestCount) }) }));
  const memberUrl = await startNode(t, (router) =>
    router.service(TransactionService, {
      describeCluster: () => {
        member.describedMembership = member.membership;
        return { removedUrls: member.removedUrls };
      },
      readRange: (_, context) => {
        context.responseHeader.set("Fencetx-Membership", String(member.membership));
        if (member.failureCount-- > 0) {
          throw new ConnectError("planned failure", Code.Unavailable);
        }
        return {};
      },
    }),
  );
  const client = new Client({ urls: [memberUrl, `${removedUrl}/`], failureTimeoutMs: 60_000 });
  t.after(() => client.close());
  const readRange = () => client.readRange({ site: "site-01", prefix: "" });
  // The client asks for a description only once it has applied the previous one.
  const announceRemovedUrls = async (removedUrls: string[]) => {
    member.removedUrls = removedUrls;
    for (let round = 0; round < 2; round++) {
      for (member.membership++; member.describedMembership !== member.membership; ) {
        assert.ok(member.failureCount > -1000, "the client has not asked for the removed nodes");
        await readRange();
      }
    }
  };
  await announceRemovedUrls([removedUrl]);
  member.failureCount = 2;
  await readRange();
  assert.equal(removedRequestCount, 0);

  // A new member has taken the address.
  member.removedUrls = [];
  member.membership++;
  for (let count = 0; removedRequestCount === 0; count++) {
    assert.ok(count < 1000, "the client does not use the address again");
    member.failureCount = 1;
    await readRange();
  }
});
