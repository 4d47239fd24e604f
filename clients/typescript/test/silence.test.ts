// A node that goes silent, long before failureTimeoutMs ends.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";

import { fromBinary } from "@bufbuild/protobuf";

import { Endpoint } from "../src/endpoint.js";
import { freightPolicies } from "../src/freightpolicy.js";
import { RunRequestSchema, TransactionService } from "../src/gen/fencetx/v1/transaction_pb.js";
import { Client } from "../src/index.js";
import { waitUntil } from "./cluster.js";
import { cluster, createProxiedClient, finishJob, getPool, submitJob } from "./fixture.js";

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

/** startSilentServer returns the URL of a server that accepts connections and never answers, as a paused node does. */
async function startSilentServer(t: TestContext): Promise<string> {
  const sockets: Socket[] = [];
  const server = createServer((socket) => sockets.push(socket.on("error", () => {})));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  t.after(() => sockets.forEach((socket) => socket.destroy()));
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a request leaves a node that does not answer its connect", { timeout: 120_000 }, async (t) => {
  const client = new Client({ urls: [await startSilentServer(t), await startSilentServer(t), cluster.urls[1]!], failureTimeoutMs });
  t.after(() => client.close());
  assert.equal((await client.runProcedure(getPool, "site-01")).site, "site-01");
});

test("timeoutMs and signal end the wait for a connect", { timeout: 120_000 }, async (t) => {
  const client = new Client({ urls: [await startSilentServer(t)], failureTimeoutMs });
  t.after(() => client.close());
  await assert.rejects(client.runProcedure(getPool, "site-01", { timeoutMs: 400 }), { code: "unavailable" });
  await assert.rejects(client.runProcedure(getPool, "site-01", { signal: AbortSignal.timeout(100) }), { code: "canceled" });
});

test("a backoff lasts until the node has answered", async (t) => {
  const silent = new Endpoint(await startSilentServer(t), {}, failureTimeoutMs, () => []);
  const working = new Endpoint(cluster.urls[1]!, {}, failureTimeoutMs, () => []);
  t.after(() => [silent, working].forEach((endpoint) => endpoint.closeConnection()));
  const afterBackoff = performance.now() + 3_600_000;
  silent.startBackoff();
  working.startBackoff();
  assert.notEqual(silent.checkBackoff(afterBackoff), 0);
  await waitUntil(async () => assert.equal(working.checkBackoff(afterBackoff), 0));
  assert.notEqual(silent.checkBackoff(afterBackoff), 0);
});

test("a request that conflicts with its repeat stays at a silent node", async (t) => {
  const { client, setPaused } = await createPausableClient(t, [cluster.urls[1]!]);
  const service = client.createServiceClient(TransactionService, () => freightPolicies.hold);
  setPaused(true);
  let isSettled = false;
  const pending = service.describeCluster({}).finally(() => (isSettled = true));
  await client.runProcedure(getPool, "site-02", { snapshot: true });
  await client.runProcedure(getPool, "site-03");
  assert.equal(isSettled, false);
  setPaused(false);
  await pending;
});

test("a late copy of an idempotent run does not follow its repeat", async (t) => {
  const { client, proxy } = await createProxiedClient(t, false);
  const job = { id: "late-copy", sites: ["site-02"], cpuCount: 1, gpuCount: 0 };
  const { cpuCount } = await client.runProcedure(getPool, "site-02");
  proxy.requests.length = 0;
  proxy.dropCounts.set("Run", 1);
  await client.runProcedure(submitJob, job, { idempotent: true });
  await client.runProcedure(finishJob, job.id);
  const firstAttempt = fromBinary(RunRequestSchema, proxy.getBodies("Run")[0]!);
  await assert.rejects(client.createServiceClient(TransactionService).run(firstAttempt), { code: "outcome_unknown" });
  assert.equal((await client.runProcedure(getPool, "site-02")).cpuCount, cpuCount);
});
