// A node that goes silent, long before failureTimeoutMs ends.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";

import { Client } from "../src/index.js";
import { cluster, getPool } from "./fixture.js";

const failureTimeoutMs = 600_000;

/** createPausableClient returns a connected client, and a function that stops or resumes its first node's responses. */
async function createPausableClient(t: TestContext, otherUrls: string[]): Promise<{ client: Client; setPaused: (isPaused: boolean) => void }> {
  const nodeSockets: Socket[] = [];
  const server = createServer((socket) => {
    const node = connect(Number(new URL(cluster.urls[0]!).port), "127.0.0.1");
    nodeSockets.push(node);
    socket.on("error", () => node.destroy()).pipe(node);
    node.on("error", () => socket.destroy()).on("data", (chunk) => socket.write(chunk));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const client = new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`, ...otherUrls], failureTimeoutMs });
  t.after(() => {
    client.close();
    nodeSockets.forEach((node) => node.destroy());
  });
  await client.runProcedure(getPool, "site-01");
  return { client, setPaused: (isPaused) => nodeSockets.forEach((node) => (isPaused ? node.pause() : node.resume())) };
}

test("only repeatable requests leave a silent node, and new ones avoid it", async (t) => {
  const { client, setPaused } = await createPausableClient(t, [cluster.urls[1]!]);
  setPaused(true);
  const unrepeatable = client.runProcedure(getPool, "site-01");
  await client.runProcedure(getPool, "site-02", { snapshot: true });
  await client.runProcedure(getPool, "site-03");
  setPaused(false);
  assert.equal((await unrepeatable).site, "site-01");
});

test("a request stays at a silent node while no other answers", async (t) => {
  const { client, setPaused } = await createPausableClient(t, []);
  setPaused(true);
  await assert.rejects(client.runProcedure(getPool, "site-01", { snapshot: true, timeoutMs: 1000 }), { message: /no response in/ });
});
