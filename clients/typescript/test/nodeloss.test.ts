// A request that crashes each node that receives it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Client } from "../src/index.js";
import { cluster, getPool } from "./fixture.js";

const crashingInput = "crashing-input";

/** createCrashingClient returns a client of four proxies, each of which stops for good at crashingInput, and their number that have stopped. */
async function createCrashingClient(t: TestContext): Promise<{ client: Client; getCrashCount: () => number }> {
  let crashCount = 0;
  const urls = await Promise.all([0, 1, 2, 3].map(async () => {
    const server = createServer((socket) => {
      const node = connect(Number(new URL(cluster.urls[0]!).port), "127.0.0.1");
      node.on("error", () => socket.destroy()).pipe(socket);
      socket.on("error", () => undefined).on("close", () => node.destroy()).on("data", (chunk) => {
        if (chunk.includes(crashingInput)) {
          crashCount++;
          server.close();
          socket.destroy();
        } else {
          node.write(chunk);
        }
      });
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }));
  const client = new Client({ urls });
  t.after(() => client.close());
  return { client, getCrashCount: () => crashCount };
}

test("a request is not repeated after the loss of two nodes", async (t) => {
  for (const [code, sendRequest] of [
    ["outcome_unknown", (client: Client) => client.runProcedure(getPool, crashingInput, { idempotencyKey: "key" })],
    ["unavailable", (client: Client) => client.runProcedure(getPool, crashingInput, { snapshot: true })],
    ["unavailable", (client: Client) => client.runTransaction((transaction) => transaction.callProcedure(getPool, crashingInput))],
  ] as const) {
    const { client, getCrashCount } = await createCrashingClient(t);
    await assert.rejects(sendRequest(client), { code, reason: "repeated_node_loss" });
    assert.equal(getCrashCount(), 2);
    assert.equal((await client.runProcedure(getPool, "site-01")).site, "site-01");
  }
});
