// A client that outlives a forced recovery, which sets the cluster's clock back.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Code, ConnectError, type HandlerContext } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";

import { createFreightClient, FreightService } from "../src/freight.js";
import { TransactionService } from "../src/gen/fencetx/v1/transaction_pb.js";
import { Client } from "../src/index.js";

test("a snapshot includes the observed timestamps of its own generation only", async (t) => {
  const node = { generation: 0, clock: 1000n, minTimestamps: [] as bigint[] };
  const readSnapshot = (minTimestamp: bigint, context: HandlerContext) => {
    context.responseHeader.set("Fencetx-Generation", String(node.generation));
    node.minTimestamps.push(minTimestamp);
    if (minTimestamp > node.clock) {
      throw new ConnectError("the clock has not reached the minimum timestamp", Code.InvalidArgument);
    }
    return { timestamp: node.clock };
  };
  const server = createServer(
    connectNodeAdapter({
      routes: (router) => {
        router.service(FreightService, { quote: (request, context) => readSnapshot(request.minTimestamp, context) });
        router.service(TransactionService, { readRange: (request, context) => readSnapshot(request.snapshot?.minTimestamp ?? 0n, context) });
      },
    }),
  ).listen(0, "127.0.0.1");
  await once(server, "listening");
  const client = new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], failureTimeoutMs: 60_000 });
  t.after(() => {
    client.close();
    server.close();
  });
  const freight = createFreightClient(client);
  for (const readTimestamp of [() => freight.quote({}), () => client.readRange({ site: "site-01", prefix: "" })]) {
    const earlierClock = (await readTimestamp()).timestamp;
    Object.assign(node, { generation: node.generation + 1, clock: earlierClock / 2n, minTimestamps: [] });
    await readTimestamp();
    await readTimestamp();
    assert.deepEqual(node.minTimestamps, [earlierClock, 0n, node.clock]);
  }
  await assert.rejects(freight.quote({ minTimestamp: 1000n }), { message: /has not reached/ });
});
