// Procedures and interactive transactions, against `dev` of examples/scheduler.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { tracingChannel } from "node:diagnostics_channel";
import { once } from "node:events";
import { constants } from "node:http2";
import { after, before, test, type TestContext } from "node:test";
import { setImmediate as waitForNextTask, setTimeout as sleep } from "node:timers/promises";

import { fromBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

import type { Channel } from "../src/channel.js";
import { Endpoint } from "../src/endpoint.js";
import { BookingSchema, createFreightClient, type Booking } from "../src/freight.js";
import { BeginRequestSchema, KeySchema, RenewRequestSchema, RunRequestSchema, TransactionService } from "../src/gen/fencetx/v1/transaction_pb.js";
import { CommitGuard } from "../src/guard.js";
import { bytesCodec, Client, createJsonCodec, createProtobufCodec, decodeEvent, defineProcedure, defineTopic, FencetxError, isFencetxError, type Key } from "../src/index.js";
import type { ObservedPromise } from "../src/operation.js";
import { KeyOrder } from "../src/order.js";
import type { Renewer } from "../src/renewer.js";
import { SessionManager } from "../src/session.js";
import { Transaction } from "../src/transaction.js";
import { Cluster, findFreePorts, sites, waitUntil } from "./cluster.js";
import { expectFailure } from "./knownbug.js";
import { FaultProxy, startSlowLink } from "./proxy.js";

interface Resources {
  cpuCount: number;
  gpuCount: number;
}
type Pool = Resources & { site: string };

const submitJob = defineProcedure<Resources & { id: string; sites: string[] }, Pool>("scheduler.submit_job");
const finishJob = defineProcedure<string, void>("scheduler.finish_job");
const getPool = defineProcedure<string, Pool>("scheduler.get_pool");

const cluster = new Cluster();
before(() => cluster.startDev("./examples/scheduler"));
after(() => cluster.stopCluster());

function createClient(t: TestContext, urls = cluster.urls, proxyMayRepeat?: boolean): Client {
  const client = new Client({ urls, token: "unused-token", proxyMayRepeat });
  t.after(() => client.close());
  return client;
}

async function createProxiedClient(t: TestContext, proxyMayRepeat?: boolean): Promise<{ client: Client; proxy: FaultProxy }> {
  const proxy = new FaultProxy();
  t.after(() => proxy.stopProxy());
  return { client: createClient(t, [await proxy.startProxy(cluster.urls[0]!)], proxyMayRepeat), proxy };
}

/** createCounter returns the key of a new counter at 0, and a function that reads its committed value. */
async function createCounter(t: TestContext): Promise<{ key: Key; readCounter: () => Promise<bigint | undefined> }> {
  const client = createClient(t);
  const key = { site: "site-02", name: `test/${t.name}` };
  await client.runTransaction((transaction) => transaction.putCounter(key, 0n));
  return { key, readCounter: () => client.runTransaction((transaction) => transaction.getCounter(key)) };
}

test("a procedure runs alone, as a snapshot and as a subtransaction", async (t) => {
  const client = createClient(t);
  const job = { id: "job-1", sites, cpuCount: 8, gpuCount: 2 };
  assert.deepEqual(await client.runProcedure(submitJob, job), { site: "site-02", cpuCount: 8, gpuCount: 2 });
  assert.deepEqual(await client.runProcedure(getPool, "site-02", { snapshot: true }), { site: "site-02", cpuCount: 56, gpuCount: 2 });
  await client.runTransaction(async (transaction) => {
    const oversizedJob = { ...job, id: "job-2", gpuCount: 99 };
    await assert.rejects(transaction.callProcedure(submitJob, oversizedJob), { code: "application", reason: "no_capacity", retryClass: "never" });
    assert.deepEqual(await transaction.callProcedure(finishJob, job.id, { at: { name: "job/job-1" } }), {});
  });
  assert.deepEqual(await client.runProcedure(getPool, "site-02", { snapshot: true }), { site: "site-02", cpuCount: 64, gpuCount: 4 });
  await assert.rejects(client.runProcedure(defineProcedure<void, void>("scheduler.change_pool"), undefined), { code: "permission_denied" });
});

test("callFirst keeps exactly one success", async (t) => {
  const client = createClient(t);
  const countFreeCPUs = () => Promise.all(sites.map(async (site) => (await client.runProcedure(getPool, site)).cpuCount));
  const listAlternatives = (gpuCount: number) =>
    sites.map((site) => ({ at: { site, name: "job" }, input: { id: `first-${gpuCount}-${site}`, sites: [site], cpuCount: 1, gpuCount } }));
  const initialCounts = await countFreeCPUs();
  const { index, output } = await client.runTransaction(async (transaction) => {
    await assert.rejects(transaction.callFirst(submitJob, []), { code: "invalid_argument" });
    await assert.rejects(transaction.callFirst(getPool, [{ input: "site-01", timeoutMs: 1 } as { input: string }]), { code: "invalid_argument" });
    return transaction.callFirst(submitJob, listAlternatives(1));
  });
  assert.ok(index > 0 && output.site === sites[index], `alternative ${index} ran at ${output.site}, and site-01 has no GPU`);
  assert.deepEqual(await countFreeCPUs(), initialCounts.map((count, siteIndex) => count - Number(siteIndex === index)));
  await assert.rejects(client.runTransaction((transaction) => transaction.callFirst(submitJob, listAlternatives(99))), { reason: "no_capacity" });
  await client.runProcedure(finishJob, `first-1-${output.site}`);
});

test("codecs encode bytes and protobuf", async (t) => {
  const output = await createClient(t).runProcedure(defineProcedure(getPool.name, bytesCodec, bytesCodec), Buffer.from('"site-01"'));
  assert.equal(JSON.parse(Buffer.from(output).toString()).site, "site-01");
  const codec = createProtobufCodec(KeySchema);
  assert.equal(codec.decodeValue(codec.encodeValue({ $typeName: "fencetx.v1.Key", site: "", name: "é", affinity: "" })).name, "é");
});

test("records are written, read and deleted", async (t) => {
  const key = { name: "test/bytes" };
  await createClient(t).runTransaction(async (transaction) => {
    await transaction.putBytes(key, new Uint8Array());
    assert.equal((await transaction.getBytes(key, { forUpdate: true }))?.length, 0);
    await assert.rejects(transaction.getCounter(key), { code: "invalid_argument" });
    await assert.rejects(transaction.putCounter(key, 2n ** 63n), { code: "invalid_argument" });
    await transaction.putCounter(key, 1n);
    await assert.rejects(transaction.addToCounter(key, 2n, { ceiling: 2n }), { code: "out_of_bounds" });
    await transaction.deleteRecord(key);
    assert.equal(await transaction.getBytes(key), undefined);
  });
});

test("an aborted child undoes its committed children, and its parent commits", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const failure = new Error("the child fails");
  await createClient(t).runTransaction(async (transaction) => {
    await Promise.all([1n, 2n].map((delta) => transaction.runChild((child) => child.addToCounter(key, delta))));
    const abortedChild = transaction.runChild(async (child) => {
      await child.runChild((grandchild) => grandchild.addToCounter(key, 100n));
      throw failure;
    });
    await assert.rejects(abortedChild, failure);
  });
  assert.equal(await readCounter(), 3n);
});

test("another client continues a child through another node", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const client = createClient(t);
  const transaction = await client.beginTransaction();
  const resumed = createClient(t, cluster.urls.slice(2)).resumeTransaction((await transaction.beginChild()).handle);
  await resumed.addToCounter(key, 5n);
  await assert.rejects(transaction.commit(), { code: "invalid_argument" });
  await resumed.commit();
  const timestamp = await transaction.commit();
  assert.deepEqual(await client.getOutcome(transaction.handle), { outcome: "committed", timestamp });
  await assert.rejects(transaction.abort(), { reason: "already_committed" });
  assert.equal(await readCounter(), 5n);
});

test("conflicting transactions are retried until each commits once", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const client = createClient(t);
  const incrementCounter = () => client.runTransaction(async (transaction) => transaction.putCounter(key, (await transaction.getCounter(key))! + 1n));
  await Promise.all(Array.from({ length: 8 }, incrementCounter));
  assert.equal(await readCounter(), 8n);
});

test("a run that conflicts keeps its age and ends with a known outcome", async (t) => {
  const { client, proxy } = await createProxiedClient(t, false);
  const holder = await client.beginTransaction();
  await holder.callProcedure(finishJob, "locked-job");
  await assert.rejects(client.runProcedure(finishJob, "locked-job", { maxAttempts: 3 }), { code: "conflict" });
  await assert.rejects(createClient(t).runProcedure(finishJob, "locked-job", { maxAttempts: 1, idempotencyKey: t.name }), { code: "conflict" });
  const [first, second, third] = proxy.getBodies("Run").map((body) => fromBinary(RunRequestSchema, body).age);
  assert.ok(first === 0n && second !== 0n && second === third, `ages are ${[first, second, third]}`);
  await assert.rejects(client.runProcedure(finishJob, "locked-job", { timeoutMs: 1000 }), { retryClass: "transaction" });
  await holder.abort();
});

test("one request renews every open transaction, and close ends the renewal", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  const otherClient = createClient(t);
  const transactions = await Promise.all(Array.from({ length: 50 }, () => client.beginTransaction()));
  await sleep(4000); // The deadline is 3 s.
  assert.equal(fromBinary(RenewRequestSchema, proxy.getBodies("Renew").at(-1)!).handles.length, 50);
  assert.ok((await transactions[0]!.commit()) > 0n);

  await otherClient.resumeTransaction(transactions[1]!.handle).abort();
  await waitUntil(async () => assert.ok(transactions[1]!.signal.reason instanceof FencetxError));
  await assert.rejects(transactions[1]!.commit(), { retryClass: "transaction" });

  client.close();
  await waitUntil(async () => assert.equal((await otherClient.getOutcome(transactions[2]!.handle)).outcome, "aborted"));
});

test("a lost response of a run is an unknown outcome, unless the run has an idempotency key", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  proxy.dropCounts.set("Run", 2);
  await assert.rejects(client.runProcedure(finishJob, "absent-job"), { code: "outcome_unknown", retryClass: "after_outcome_query" });
  assert.equal(proxy.getBodies("Run").length, 1);
  await client.runProcedure(finishJob, "absent-job", { idempotencyKey: "key-1" });
  assert.equal(proxy.getBodies("Run").length, 3);

  // The key's record proves that the first attempt cannot commit.
  proxy.dropCounts.set("Run", 1);
  await assert.rejects(client.runProcedure(finishJob, "other-job", { idempotencyKey: "key-1" }), { reason: "idempotency_key_reused" });
  assert.ok(proxy.requests.every(({ headers }) => headers.authorization === undefined), "a token was sent to an http URL");
});

test("a lost result of an operation restarts the transaction with its age", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  proxy.dropCounts.set("Add", 1);
  // The body ignores the error, and the first attempt must still not commit.
  await client.runTransaction((transaction) => transaction.addToCounter(key, 1n).catch(() => undefined));
  assert.deepEqual(proxy.getBodies("Begin").map((body) => fromBinary(BeginRequestSchema, body).age > 0n), [false, true]);
  assert.equal(await readCounter(), 1n);
});

test("a lost result inside a child aborts only that child", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  proxy.dropCounts.set("Add", 1);
  await client.runTransaction(async (transaction) => {
    await assert.rejects(transaction.runChild((child) => child.addToCounter(key, 100n)), { code: "unavailable" });
    await transaction.addToCounter(key, 1n);
  });
  assert.equal(await readCounter(), 1n);
});

test("a child whose commit stays unknown prevents its parent's commit", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const transaction = await client.beginTransaction();
  const child = await transaction.beginChild();
  await child.addToCounter(key, 1n);
  proxy.dropCounts.set("Commit", 1);
  await assert.rejects(child.commit({ maxAttempts: 1 }), { code: "unavailable" });
  await assert.rejects(transaction.commit(), { code: "unavailable" });
  assert.equal(await readCounter(), 0n);
});

test("a lost response of a commit is resolved by repeating the commit", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const transaction = await client.beginTransaction();
  await transaction.addToCounter(key, 1n);
  proxy.dropCounts.set("Commit", 3);
  await assert.rejects(transaction.commit({ maxAttempts: 2 }), { code: "outcome_unknown" });
  assert.ok((await transaction.commit()) > 0n);
  assert.equal(await readCounter(), 1n);
});

test("a request that was never sent has a known outcome", async (t) => {
  const closedUrl = `http://127.0.0.1:${await findFreePorts(1)}`;
  await assert.rejects(createClient(t, [closedUrl]).runProcedure(finishJob, "absent-job", { maxAttempts: 2 }), { code: "unavailable" });
  await createClient(t, [closedUrl, ...cluster.urls]).runProcedure(finishJob, "absent-job", { maxAttempts: 1 });
  await assert.rejects(createClient(t).runProcedure(finishJob, "absent-job", { signal: AbortSignal.abort() }), { code: "canceled" });
  await assert.rejects(createClient(t).describeCluster({ timeoutMs: 0 }), { code: "invalid_argument" });
  assert.throws(() => new Client({ urls: ["localhost:7400"] }), { code: "invalid_argument" });
});

test("a call whose output does not decode cannot commit", async (t) => {
  const client = createClient(t);
  const mismatched = { ...submitJob, output: createProtobufCodec(KeySchema) };
  const job = { id: "job-3", sites: ["site-02"], cpuCount: 1, gpuCount: 0 };
  const initialPool = await client.runProcedure(getPool, "site-02");
  const transaction = await client.beginTransaction();
  await assert.rejects(transaction.callProcedure(mismatched, job), { code: "internal", reason: "output_undecodable" });
  await assert.rejects(client.resumeTransaction(transaction.handle).commit(), { code: "aborted" });
  await client.runTransaction((parent) => assert.rejects(parent.runChild((child) => child.callProcedure(mismatched, job))));
  assert.deepEqual(await client.runProcedure(getPool, "site-02"), initialPool);
  await assert.rejects(client.runProcedure(mismatched, job), { code: "outcome_unknown", reason: "output_undecodable" });
});

test("an input arrives unchanged or is refused", async (t) => {
  const client = createClient(t);
  const job = { id: "job-4", sites, cpuCount: 1, gpuCount: 0 };
  for (const [name, value] of Object.entries({ gpuCuont: 1, gpuCount: NaN, cpuCount: 2 ** 53, id: "\ud83d" })) {
    await assert.rejects(client.runProcedure(submitJob, { ...job, [name]: value }), { code: "invalid_argument", message: new RegExp(name) });
  }
  const unknownOption = { code: "invalid_argument", message: /option \w+ is unknown/ };
  await assert.rejects(client.runProcedure(submitJob, job, { idempotencykey: "key" } as object), unknownOption);
  await assert.rejects(client.runTransaction((transaction) => transaction.addToCounter({ name: "a" }, 1n, { celing: 0n } as object)), unknownOption);
  await assert.rejects(client.runProcedure({ ...submitJob, name: "absent" }, job), { code: "unimplemented" });
});

test("a transaction commits without an operation only if its code received the error", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const client = createClient(t);
  const runAfterAdd = (body: (transaction: Transaction) => unknown) =>
    client.runTransaction(async (transaction) => {
      await transaction.addToCounter(key, 1n);
      await body(transaction);
    });
  const overdraw = (transaction: Transaction) => transaction.addToCounter(key, -100n);
  await assert.rejects(runAfterAdd((transaction) => void overdraw(transaction)), { code: "out_of_bounds" });
  await assert.rejects(runAfterAdd((transaction) => void transaction.runChild(overdraw)), { code: "out_of_bounds" });
  const failEarly = async (transaction: Transaction) => {
    void transaction.putCounter(key, 2n ** 63n);
    await transaction.getCounter(key);
  };
  await assert.rejects(runAfterAdd(failEarly), { code: "invalid_argument" });
  const abandoned = { code: "invalid_argument", message: /other code was waiting/ };
  await assert.rejects(runAfterAdd((transaction) => Promise.race([transaction.addToCounter(key, 1n), "timeout"])), abandoned);
  await assert.rejects(runAfterAdd((transaction) => void overdraw(transaction).catch(() => undefined)), abandoned);
  assert.equal(await readCounter(), 0n);

  await runAfterAdd((transaction) => overdraw(transaction).then(String).finally(Date.now).catch(String));
  await runAfterAdd((transaction) => void transaction.addToCounter(key, 10n));
  assert.equal(await readCounter(), 12n);
});

test("an error that a promise combinator drops prevents the commit", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const client = createClient(t);
  const combinators: ((early: () => Promise<void>, late: Promise<void>) => Promise<unknown>)[] = [
    (early, late) => assert.rejects(Promise.all([early(), late]), { code: "not_found" }),
    (early, late) => assert.rejects(Promise.all([early(), (async () => await late)()]), { code: "not_found" }),
    (_, late) => Promise.race([late, "timeout"]),
    (_, late) => Promise.any([late, "other"]),
  ];
  for (const combine of combinators) {
    const run = client.runTransaction(async (transaction) => {
      let startDebit = () => {};
      const combined = new Promise<void>((resolve) => (startDebit = resolve));
      const debit = transaction.runChild((child) => combined.then(() => child.addToCounter(key, -100n)));
      const settled = new Promise<void>((resolve) => void Promise.allSettled([debit]).then(() => setTimeout(resolve)));
      await combine(() => transaction.addToCounter({ name: "test/absent" }, 1n), debit);
      startDebit();
      await settled;
      await transaction.addToCounter(key, 1n);
    });
    await assert.rejects(run, { code: "out_of_bounds" });
  }
  assert.equal(await readCounter(), 0n);
});

test("a transaction commits after an error that its code has read, handled or directly followed", async (t) => {
  const { key, readCounter } = await createCounter(t);
  await createClient(t).runTransaction(async (transaction) => {
    const overdraw = () => transaction.addToCounter(key, -100n);
    for (const result of await Promise.allSettled([overdraw(), overdraw()])) {
      assert.ok(result.status === "rejected" && result.reason.code === "out_of_bounds");
    }
    await Promise.all([overdraw().catch(() => undefined), overdraw().catch(() => undefined)]);
    try {
      await overdraw();
    } catch {
      await transaction.addToCounter(key, 1n);
    }
    try {
      await transaction.runChild(() => Promise.reject("no alternative"));
    } catch {}
  });
  assert.equal(await readCounter(), 1n);
});

/** runWithDroppedError returns "committed" or the error code of a transaction in which Promise.race has dropped the error of runHelper. */
function runWithDroppedError(t: TestContext, runHelper: (transaction: Transaction) => Promise<void>): Promise<string> {
  const run = createClient(t).runTransaction(async (transaction) => {
    const helper = runHelper(transaction);
    await Promise.race([helper, "timeout"]);
    await Promise.allSettled([helper]);
    await sleep(1);
  });
  return run.then(() => "committed", (error: FencetxError) => error.code);
}

test("a dropped error that isFencetxError did not match prevents the commit", async (t) => {
  const { key } = await createCounter(t);
  const outcome = await runWithDroppedError(t, async (transaction) => {
    try {
      await transaction.addToCounter(key, -1n);
    } catch (error) {
      if (!isFencetxError(error, "not_found")) throw error;
    }
  });
  assert.equal(outcome, "out_of_bounds");
});

test("a dropped error that passed a finally block prevents the commit", async (t) => {
  const { key } = await createCounter(t);
  const outcome = await runWithDroppedError(t, async (transaction) => {
    try {
      await transaction.addToCounter(key, -1n);
    } finally {
      await transaction.getCounter(key);
    }
  });
  assert.equal(outcome, "out_of_bounds");
});

test("an error that a helper has read and passed to a settled promise prevents the commit", async (t) => {
  const { key } = await createCounter(t);
  const outcome = await runWithDroppedError(t, async (transaction) => {
    let rejectResult: (error: unknown) => void = () => {};
    await new Promise((resolve, reject) => resolve(void (rejectResult = reject)));
    try {
      await transaction.addToCounter(key, -1n);
    } catch (error) {
      if ((error as FencetxError).code !== "not_found") rejectResult(error);
    }
  });
  expectFailure(t, "typescript-rethrown-error-dropped", () => assert.notEqual(outcome, "committed"));
});

test("an error that a helper has read and throws again after the commit prevents that commit", async (t) => {
  const { key } = await createCounter(t);
  const transaction = await createClient(t).beginTransaction();
  const debit = transaction.addToCounter(key, -1n);
  const helper = debit.catch((error: unknown) => once(transaction.signal, "abort").then(() => Promise.reject(error)));
  await Promise.race([helper, Promise.allSettled([debit])]);
  const outcome = await transaction.commit().then(() => "committed", (error: FencetxError) => error.code);
  expectFailure(t, "typescript-rethrown-error-dropped", () => assert.notEqual(outcome, "committed"));
});

test("a rethrown error of a helper that a generator starts inside a combinator prevents the commit", async (t) => {
  const { key } = await createCounter(t);
  const outcome = await runWithDroppedError(t, async (transaction) => {
    let helper: Promise<void> | undefined;
    function* startMembers(): Generator<unknown> {
      yield "timeout";
      yield (helper = transaction.addToCounter(key, -1n).catch((error: unknown) => Promise.reject(error)));
    }
    await Promise.race(startMembers());
    await Promise.allSettled([helper]);
  });
  expectFailure(t, "typescript-rethrown-error-dropped", () => assert.notEqual(outcome, "committed"));
});

/** WorkerBody acts in a shared transaction. debit fails, and credit succeeds on another record. */
type WorkerBody = (operations: { worker: Transaction; debit: () => Promise<void>; credit: () => Promise<void> }) => Promise<unknown>;

/** commitAfterWorker runs body, commits through another holder of the handle or through the worker, and returns the outcome. */
async function commitAfterWorker(client: Client, key: Key, body: WorkerBody, committer: "owner" | "parent" | "resumed" | "worker"): Promise<string> {
  const top = await client.beginTransaction();
  const owner = committer === "parent" ? await top.beginChild() : top;
  const resumed = client.resumeTransaction(owner.handle);
  const [worker, otherHolder] = committer === "resumed" ? [owner, resumed] : [resumed, owner];
  try {
    await body({ worker, debit: () => worker.addToCounter(key, -1n), credit: () => worker.addToCounter({ ...key, name: `${key.name}/credit` }, 1n) });
    return await (committer === "worker" ? worker : otherHolder).commit().then(() => "committed", (error: FencetxError) => error.code);
  } finally {
    await top.abort().catch(() => undefined);
  }
}

test("an unreceived error prevents the commit of another holder of the handle", async (t) => {
  const { key } = await createCounter(t);
  const client = createClient(t);
  await client.runTransaction((transaction) => transaction.putCounter({ ...key, name: `${key.name}/credit` }, 0n));
  // It replaces a listener of "unhandledRejection" that ignores the error, which the test runner does not allow.
  const suppressRejection = (promise: Promise<void>) => (promise as ObservedPromise<void>).suppressUnhandledRejection();
  const bodies: Record<string, WorkerBody> = {
    "ignored operation": ({ worker, debit }) => (void debit(), worker.getCounter(key)),
    "ignored operation on another record": ({ debit, credit }) => (void debit(), credit()),
    "ignored child": ({ worker, credit }) => (void worker.runChild((child) => child.addToCounter(key, -1n)), credit()),
    "then without an error handler": ({ worker, debit }) => (suppressRejection(debit().then(() => {})), worker.getCounter(key)),
    "finally": ({ worker, debit }) => (suppressRejection(debit().finally(() => {})), worker.getCounter(key)),
    "member of Promise.race": async ({ worker, debit, credit }) => {
      await Promise.race([debit(), Promise.resolve()]);
      await worker.getCounter(key); // It follows the Add.
      await credit();
    },
  };
  for (const [name, body] of Object.entries(bodies)) {
    for (const committer of ["owner", "parent", "resumed", "worker"] as const) {
      assert.equal(await commitAfterWorker(client, key, body, committer), committer === "worker" ? "out_of_bounds" : "invalid_argument", `${name}, ${committer}`);
    }
  }
});

test("another holder of the handle commits at once after a received error", async (t) => {
  const { key } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  await client.runTransaction((transaction) => transaction.putCounter({ ...key, name: `${key.name}/credit` }, 0n));
  const readErrors = async (operations: Promise<unknown>[]) => (await Promise.allSettled(operations)).map((result) => result.status === "rejected" && String(result.reason));
  const bodiesWithoutGuard: Record<string, WorkerBody> = {
    "handler": ({ debit }) => debit().catch(() => undefined),
    "handler after then and finally": ({ debit }) => debit().then(() => {}).finally(() => {}).catch(() => undefined),
    "invalid argument": ({ worker }) => assert.rejects(worker.addToCounter(key, undefined as never), { code: "invalid_argument" }),
    "Promise.all": ({ credit }) => Promise.all([credit(), credit()]),
    "Promise.allSettled": ({ debit, credit }) => readErrors([debit(), debit(), credit()]),
  };
  const bodiesWithGuard: Record<string, WorkerBody> = {
    "late await": async ({ worker, debit }) => {
      const operation = debit();
      await worker.getCounter(key);
      await readErrors([operation]);
    },
    "late await of a success": async ({ credit }) => {
      for (const operation of [credit(), credit(), credit()]) {
        await operation;
      }
    },
    "Promise.allSettled after Promise.all": async ({ worker, debit }) => {
      const operations = [debit(), debit(), worker.getCounter(key)];
      await Promise.all(operations).catch(() => readErrors(operations));
    },
    "read of a dropped error": async ({ worker, debit, credit }) => {
      const operation = debit();
      await Promise.race([operation, Promise.resolve()]);
      await worker.getCounter(key);
      await credit();
      await readErrors([operation]);
      await credit();
    },
  };
  for (const bodies of [bodiesWithoutGuard, bodiesWithGuard]) {
    for (const [name, body] of Object.entries(bodies)) {
      for (const committer of ["owner", "worker"] as const) {
        assert.equal(await commitAfterWorker(client, key, body, committer), "committed", `${name}, ${committer}`);
      }
    }
    assert.equal(proxy.getBodies("BeginChild").length > 0, bodies === bodiesWithGuard);
  }
  const catchWithoutRead: WorkerBody = async ({ debit }) => {
    try {
      await debit();
    } catch {
      await sleep(10);
    }
  };
  assert.equal(await commitAfterWorker(client, key, catchWithoutRead, "owner"), "committed");
  const attachLateHandler: WorkerBody = async ({ worker, debit }) => {
    const operation = debit();
    await worker.getCounter(key);
    void operation.catch(() => undefined);
  };
  assert.equal(await commitAfterWorker(client, key, attachLateHandler, "worker"), "committed");
});

test("an operation of a shared transaction rejects through Promise.prototype.then", { timeout: 60_000 }, async (t) => {
  const { key } = await createCounter(t);
  const client = createClient(t);
  const channel = tracingChannel(t.name);
  channel.error.subscribe(() => {});
  const bodies: Record<string, WorkerBody> = {
    "tracePromise": ({ debit }) => assert.rejects(Promise.resolve(channel.tracePromise(debit)), { code: "out_of_bounds" }),
    "late call": async ({ worker, debit }) => {
      const operation = debit();
      await worker.getCounter(key);
      await assert.rejects(Promise.prototype.then.call(operation), { code: "out_of_bounds" });
    },
  };
  for (const [name, body] of Object.entries(bodies)) {
    for (const committer of ["owner", "worker"] as const) {
      assert.equal(await commitAfterWorker(client, key, body, committer), "committed", `${name}, ${committer}`);
    }
  }
});

test("close lets the guard close after a late read of a dropped error", async (t) => {
  const { key } = await createCounter(t);
  const owner = await createClient(t).beginTransaction();
  const client = createClient(t);
  const worker = client.resumeTransaction(owner.handle);
  const operation = worker.addToCounter(key, -1n);
  await Promise.race([operation, Promise.resolve()]);
  await worker.getCounter(key);
  await worker.getCounter(key);
  await assert.rejects(owner.commit(), { message: /unfinished/ });
  await assert.rejects(operation, { code: "out_of_bounds" });
  client.close();
  await assert.rejects(client.beginTransaction(), { code: "canceled" });
  await waitUntil(() => owner.commit());
});

test("a result does not overtake an operation that has waited for the guard", async (t) => {
  for (const error of [undefined, new FencetxError("out_of_bounds", "the first operation fails")]) {
    const responders: (() => void)[] = [];
    const sendRequest = async () => {
      const index = responders.length;
      await new Promise<void>((resolve) => responders.push(resolve));
      return index === 0 && error !== undefined ? Promise.reject(error) : { message: {} };
    };
    let finishUpdate = () => {};
    let guardUpdate: Promise<void> | undefined = new Promise((resolve) => (finishUpdate = resolve));
    const updateGuard = t.mock.method(CommitGuard.prototype, "updateGuard", () => guardUpdate);
    const transaction = new Transaction({ sendRequest, updatingGuards: new Set() } as unknown as Channel, {} as Renewer, "handle");
    const settledIndexes: number[] = [];
    const operations = [0, 1].map((index) => transaction.putCounter({ name: "test/order" }, 1n).catch(() => {}).then(() => settledIndexes.push(index)));
    for (const index of [0, 1]) {
      while (responders.length <= index) {
        await waitForNextTask();
      }
      if (index === 1) {
        // The update ends in the task in which the second response arrives.
        await waitForNextTask();
        guardUpdate = undefined;
        finishUpdate();
      }
      responders[index]!();
    }
    await Promise.all(operations);
    updateGuard.mock.restore();
    assert.deepEqual(settledIndexes, [0, 1], String(error));
  }
});

test("a shared subtransaction at the depth limit has a guard, or commits without one at an earlier release", async (t) => {
  const { key } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const runAtDepth = async (transaction: Transaction, depth: number): Promise<void> => {
    if (depth < 32) {
      return transaction.runChild((child) => runAtDepth(child, depth + 1));
    }
    assert.notEqual(transaction.handle, "");
    const operation = transaction.addToCounter(key, -1n);
    await assert.rejects(transaction.getCounter(key), { message: /depth/ });
    if (!proxy.removesGuardMarks) {
      await assert.rejects(client.resumeTransaction(transaction.handle).commit(), { message: /unfinished/ });
    }
    await assert.rejects(operation, { message: /depth/ });
  };
  for (proxy.removesGuardMarks of [false, true]) {
    await client.runTransaction((transaction) => runAtDepth(transaction, 0));
  }
});

test("a dropped error prevents another holder's commit that precedes the guard", async (t) => {
  const { key } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const owner = await createClient(t).beginTransaction();
  const worker = client.resumeTransaction(owner.handle);
  const commit = new Promise<string>((resolve) => (proxy.onRepeat = () => owner.commit().then(() => resolve("committed"), (error: FencetxError) => resolve(error.code))));
  // The proxy answers the worker only after the owner's commit.
  proxy.repeatedMethods.add("Add");
  await Promise.race([worker.addToCounter(key, -1n), Promise.resolve()]);
  const outcome = await commit;
  expectFailure(t, "shared-handle-hides-unread-error", () => assert.notEqual(outcome, "committed"));
});

test("another holder commits at once after a handler that follows finally", async (t) => {
  const { key } = await createCounter(t);
  const { client } = await createProxiedClient(t);
  const owner = await createClient(t).beginTransaction();
  // The proxy forwards the Commit that closes the guard only after the owner's commit.
  let releaseGuardCommit = () => {};
  const release = new Promise<void>((resolve) => (releaseGuardCommit = resolve));
  const forwardRequest = fetch;
  t.mock.method(globalThis, "fetch", async (url: string, options: RequestInit) => {
    if (url.endsWith("/Commit")) {
      // The timeout ends the wait of a client that closes the guard before it calls the handler.
      await Promise.race([release, sleep(20_000, undefined, { ref: false })]);
    }
    return forwardRequest(url, options);
  });
  const operation = client.resumeTransaction(owner.handle).addToCounter(key, -1n);
  await new Promise<void>((resolve) => (operation.finally(resolve) as ObservedPromise<void>).suppressUnhandledRejection());
  assert.equal(await operation.catch((error: FencetxError) => error.code), "out_of_bounds");
  const outcome = await owner.commit().then(() => "committed", (error: FencetxError) => error.message);
  releaseGuardCommit();
  assert.match(outcome, /^committed$|unfinished/);
  expectFailure(t, "typescript-finally-keeps-guard-open", () => assert.equal(outcome, "committed"));
  await waitUntil(() => owner.commit());
});

test("a read of a signal's reason is no receipt of a child's dropped error", async (t) => {
  const signal = AbortSignal.abort();
  const run = createClient(t).runTransaction(async (transaction) => {
    await Promise.allSettled([transaction.runChild(async () => signal.throwIfAborted())]);
    await sleep(1);
    void (signal.reason as DOMException).name;
  });
  await assert.rejects(run, { name: "AbortError" });
});

test("a read of a thrown object's own property counts as receipt, and leaves it unchanged", async (t) => {
  const errors: [object, (error: never) => boolean][] = [
    [{ code: "sold_out" }, (error: { code: string }) => error.code === "sold_out"],
    [new FencetxError("application", "text"), (error) => isFencetxError(error, "not_found") || isFencetxError(error, "application")],
  ];
  for (const [error, isExpected] of errors) {
    const properties = Object.getOwnPropertyDescriptors(error);
    await createClient(t).runTransaction(async (transaction) => {
      const [result] = await Promise.allSettled([transaction.runChild(() => Promise.reject(error))]);
      await sleep(1);
      assert.ok(result.status === "rejected" && isExpected(result.reason as never));
    });
    assert.deepEqual(Object.getOwnPropertyDescriptors(error), properties);
  }
});

test("a transaction commits after a catch block that ignores its error and waits", async (t) => {
  const { key } = await createCounter(t);
  const run = createClient(t).runTransaction(async (transaction) => {
    try {
      await transaction.addToCounter(key, -1n);
    } catch {
      await sleep(1);
    }
  });
  const outcome = await run.then(() => "committed", (error: FencetxError) => error.code);
  expectFailure(t, "typescript-unread-error-aborts", () => assert.notEqual(outcome, "out_of_bounds"));
});

test("a dropped error in a concurrent child from beginChild prevents the commit, and a received one does not", async (t) => {
  const { key } = await createCounter(t);
  const client = createClient(t);
  const bodies: ((child: Transaction) => Promise<unknown>)[] = [
    (child) => child.addToCounter(key, -1n),
    (child) => Promise.all([child.addToCounter(key, -1n), child.addToCounter(key, -1n)]),
    async (child) => void child.addToCounter(key, -1n),
  ];
  for (const runBody of bodies) {
    const runHelper = async (transaction: Transaction) => {
      const child = await transaction.beginChild();
      try {
        await runBody(child);
        await child.commit();
      } finally {
        await child.abort().catch(() => undefined);
      }
    };
    const runHelpers = (readCount: number) =>
      client.runTransaction(async (transaction) => {
        const results = await Promise.allSettled([runHelper(transaction), runHelper(transaction)]);
        assert.ok(results.slice(0, readCount).every((result) => result.status === "rejected" && result.reason.code === "out_of_bounds"));
      });
    await assert.rejects(runHelpers(1), { code: "out_of_bounds" });
    await runHelpers(2);
    await client.runTransaction((transaction) => runHelper(transaction).catch(() => undefined));
  }
});

test("a dropped error that a wrapper has passed to another promise prevents the commit", async (t) => {
  const { key } = await createCounter(t);
  const forwardError = async (operation: Promise<void>, reject: (error: unknown) => void) => {
    try {
      await operation;
    } catch (error) {
      reject(error);
    }
  };
  const wrappers: ((operation: Promise<void>, onEnd: () => void) => Promise<void>)[] = [
    (operation, onEnd) => new Promise((_, reject) => void Promise.all([forwardError(operation, reject)]).finally(onEnd)),
    // A timeout has already resolved this promise.
    (operation, onEnd) => new Promise((resolve, reject) => resolve(void forwardError(operation, reject).finally(onEnd))),
    // A queue reaches the operation after its failure.
    (operation, onEnd) => new Promise((_, reject) => void sleep(300).then(() => forwardError(operation, reject)).finally(onEnd)),
  ];
  for (const wrapOperation of wrappers) {
    const runHelper = (transaction: Transaction) => new Promise<void>((onEnd) => void Promise.race(["other", wrapOperation(transaction.addToCounter(key, -1n), onEnd)]));
    assert.equal(await runWithDroppedError(t, runHelper), "out_of_bounds");
  }
});

test("concurrent operations on one record run in the order of their calls", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  await client.runTransaction(async (transaction) => {
    proxy.delaysMs.push(100);
    await Promise.all([transaction.putCounter(key, 1n), transaction.putCounter(key, 20n), transaction.addToCounter(key, 300n)]);
  });
  assert.equal(await readCounter(), 320n);
});

test("of two concurrent Adds of one sign, the later one fails at a bound", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  await client.runTransaction(async (transaction) => {
    proxy.delaysMs.push(1000);
    await Promise.all([5n, 3n].map((amount) => transaction.addToCounter(key, amount, { ceiling: 5n }).catch(String)));
  });
  const counter = await readCounter();
  expectFailure(t, "typescript-adds-reorder", () => assert.equal(counter, 5n));
});

test("the default timeout ends the wait for an earlier operation", async (t) => {
  const order = new KeyOrder();
  void order.runInOrder("key", undefined, {}, () => sleep(10));
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const operation = order.runInOrder("key", undefined, {}, async () => {});
  t.mock.timers.tick(30_000);
  t.mock.timers.reset();
  await assert.rejects(operation, { code: "canceled" });
});

test("the timeout of an operation includes its wait for an earlier one", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  await client.runTransaction(async (transaction) => {
    proxy.delaysMs.push(300);
    await Promise.all([transaction.putCounter(key, 1n), assert.rejects(transaction.putCounter(key, 20n, { timeoutMs: 100 }), { code: "canceled" }), transaction.addToCounter(key, 300n)]);
  });
  assert.equal(await readCounter(), 301n);
});

test("a parent commits after it has aborted a concurrent child with a pending operation", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const runBody = async (transaction: Transaction, isNested: boolean) => {
    const [loser, winner] = [await transaction.beginChild(), await transaction.beginChild()];
    const [writer] = isNested ? await Promise.all([loser.beginChild(), loser.beginChild()]) : [loser];
    proxy.delaysMs.push(300);
    const pending = Promise.allSettled([writer.addToCounter(key, 1n)]);
    await waitUntil(async () => assert.equal(proxy.delaysMs.length, 0));
    await loser.abort();
    await pending;
    await winner.addToCounter(key, 20n);
    await winner.commit();
  };
  for (const isNested of [false, true]) {
    await client.runTransaction((transaction) => runBody(transaction, isNested), { maxAttempts: 3 });
  }
  assert.equal(await readCounter(), 40n);
});

test("an empty handle reads no range", async (t) => {
  await assert.rejects(createClient(t).resumeTransaction("").readRange({ prefix: "test/" }), { code: "invalid_argument" });
});

test("the recorded error of a body's own run resolves no unknown commit", async (t) => {
  const client = createClient(t);
  let attemptCount = 0;
  const runBody = async (transaction: Transaction) => {
    if (attemptCount++ === 0) {
      await transaction.commit();
    }
    await client.runProcedure(submitJob, { id: "oversized-job", sites, cpuCount: 1, gpuCount: 99 }, { idempotencyKey: t.name });
  };
  await assert.rejects(client.runTransaction(runBody, { idempotent: true }), { code: "outcome_unknown" });
});

test("a lost result of a shared handle is definite only after its abort", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const owner = createClient(t);
  for (const [lostAbortCount, code] of [[0, "unavailable"], [Infinity, "outcome_unknown"]] as const) {
    const transaction = await owner.beginTransaction();
    proxy.dropCounts.set("Add", 1).set("Abort", lostAbortCount);
    // On a busy machine, the abort's confirmation can miss its timeout.
    await assert.rejects(client.resumeTransaction(transaction.handle).addToCounter(key, 1n), { code: new RegExp(`${code}|outcome_unknown`) });
    await waitUntil(async () => assert.equal((await owner.getOutcome(transaction.handle)).outcome, "aborted"));
    await assert.rejects(transaction.commit(), { code: "aborted" });
  }
  assert.equal(await readCounter(), 0n);
});

test("an operation that a proxy repeats without a mark takes effect once", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  proxy.repeatedMethods.add("Add");
  await client.runTransaction((transaction) => transaction.addToCounter(key, 1n));
  assert.equal(await readCounter(), 1n);
});

test("a run without a key that a proxy repeats takes effect once", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  proxy.repeatedMethods.add("Run");
  proxy.onRepeat = () => createClient(t).runProcedure(finishJob, "repeated-job");
  const readPool = () => createClient(t).runProcedure(getPool, "site-03");
  const initialPool = await readPool();
  await assert.rejects(client.runProcedure(submitJob, { id: "repeated-job", sites: ["site-03"], cpuCount: 1, gpuCount: 0 }), { code: "outcome_unknown" });
  const finalPool = await readPool();
  await createClient(t).runProcedure(finishJob, "repeated-job");
  assert.deepEqual(finalPool, initialPool);
});

test("behind a proxy, a run without a key survives a lost Begin and a delay beyond the deadline", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  proxy.dropCounts.set("Begin", 1);
  proxy.delaysMs.push(0, 0, 4000); // The deadline is 3 s.
  await client.runProcedure(finishJob, "delayed-job");
  assert.deepEqual([proxy.getBodies("Begin").length, proxy.getBodies("Run").length], [2, 1]);
});

test("a run whose claim a node cannot confirm is repeated, but one with a lost response is not", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  proxy.claimReplacements.push(await createClient(t).runTransaction(async ({ handle }) => handle));
  await client.runProcedure(finishJob, "unclaimed-job");
  assert.equal(proxy.getBodies("Run").length, 2);
  // A node of an earlier release runs the request and leaves the claim unused.
  proxy.claimReplacements.push("");
  proxy.dropCounts.set("Run", 1);
  await assert.rejects(client.runProcedure(finishJob, "unclaimed-job"), { code: "outcome_unknown" });
  assert.equal(proxy.getBodies("Run").length, 3);
});

test("behind a proxy, an idempotent run does not return the error of a second copy", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  const job = { id: "repeated-idempotent-job", sites, cpuCount: 1, gpuCount: 0 };
  proxy.repeatedMethods.add("Run");
  // The second copy names an absent procedure, so it fails after the first has committed.
  proxy.onRepeat = async () => void proxy.requests.at(-1)!.body.write("absent_job", proxy.requests.at(-1)!.body.indexOf("submit_job"));
  await assert.rejects(client.runProcedure(submitJob, job, { idempotent: true, maxAttempts: 1 }), { code: "outcome_unknown" });
  await client.runProcedure(finishJob, job.id);
});

test("a commit returns the timestamp after a renewal has reported another holder's commit", async (t) => {
  const { key } = await createCounter(t);
  const client = createClient(t);
  const commitByOtherHolder = async (transaction: Transaction) => {
    const end = once(transaction.signal, "abort");
    const timestamp = await createClient(t).resumeTransaction(transaction.handle).commit();
    await end;
    return timestamp;
  };
  const [transaction, lateWriter] = [await client.beginTransaction(), await client.beginTransaction()];
  const [timestamp] = await Promise.all([transaction, lateWriter].map(commitByOtherHolder));
  assert.equal(await transaction.commit(), timestamp);
  void lateWriter.putCounter(key, 1n);
  await assert.rejects(lateWriter.commit(), { reason: "already_committed" });
});

test("behind a proxy, a run gets no key, which would disable RecordError", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  await client.runProcedure(finishJob, "unkeyed-job");
  assert.deepEqual(proxy.getBodies("Run").map((body) => fromBinary(RunRequestSchema, body).idempotencyKey), [""]);
});

test("behind a proxy, a run that conflicts has an unknown outcome until a retry resolves it", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  const holder = await createClient(t).beginTransaction();
  await holder.callProcedure(finishJob, "conflicting-job");
  const runJob = (maxAttempts?: number) => client.runProcedure(finishJob, "conflicting-job", { maxAttempts, idempotencyKey: t.name });
  await assert.rejects(runJob(2), { code: "outcome_unknown", message: /another copy/ });
  assert.equal(new Set(proxy.getBodies("Run").map((body) => fromBinary(RunRequestSchema, body).idempotencyKey)).size, 1);
  assert.equal(proxy.getBodies("Run").length, 2);
  proxy.onAnswer = () => void holder.abort().catch(() => undefined);
  await runJob();
});

test("behind a proxy, a missing procedure is definite only after an abort, and is not retried", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  const absent = { ...finishJob, name: "absent" };
  await assert.rejects(client.runProcedure(absent, "", { idempotencyKey: t.name }), { code: "outcome_unknown", reason: "unknown_procedure" });
  await assert.rejects(client.runProcedure(absent, "", { snapshot: true }), { code: "unimplemented" });
  await assert.rejects(client.runTransaction((transaction) => transaction.callProcedure(absent, "").catch(() => undefined)), { code: "unimplemented" });
  assert.deepEqual([proxy.getBodies("Run").length, proxy.getBodies("Call").length], [2, 1]);
});

test("a large value crosses a link on which it takes longer than a deadline", async (t) => {
  const client = createClient(t, [await startSlowLink(cluster.urls[0]!)]);
  const [key, options] = [{ name: "test/large" }, { maxAttempts: 4, timeoutMs: 120_000 }];
  await client.runTransaction((transaction) => transaction.putBytes(key, new Uint8Array(randomBytes(1 << 20))), options);
  assert.equal((await client.runTransaction((transaction) => transaction.getBytes(key), options))?.length, 1 << 20);
});

test("a write whose repeat another node refuses cannot commit", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  for (const code of ["unavailable", "overloaded", "canceled", "unauthenticated"]) {
    proxy.refusalCodes.set("Add", code);
    const run = client.runTransaction((transaction) => transaction.addToCounter(key, 1n, { maxAttempts: 1 }).catch(() => undefined), { maxAttempts: 1 });
    await assert.rejects(run, { code: "unavailable", message: new RegExp(`refused the request with ${code}`) });
  }
  assert.equal(await readCounter(), 0n);
});

test("a commit, a run with a key and a booking whose repeat another node refuses have an unknown outcome", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const expected = { code: "outcome_unknown", message: /refused the request with/ };
  proxy.refusalCodes.set("Commit", "unavailable").set("Run", "unavailable").set("Book", "canceled");
  const transaction = await client.beginTransaction();
  await transaction.addToCounter(key, 1n);
  await assert.rejects(transaction.commit({ maxAttempts: 2 }), expected);
  assert.equal(await readCounter(), 1n);
  await assert.rejects(client.runProcedure(finishJob, "absent-job", { idempotencyKey: t.name, maxAttempts: 2 }), expected);
  await assert.rejects(createFreightClient(client).book({}), expected);
});

test("a truncated response is a lost response", async (t) => {
  const { key } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  proxy.truncatedLengths.set("Get", [0, 3, 9]);
  assert.equal(await client.runTransaction((transaction) => transaction.getCounter(key)), 0n);
  assert.equal(proxy.getBodies("Get").length, 4);
});

test("strings, map keys and reused buffers keep their values", async (t) => {
  const client = createClient(t);
  const range = { affinity: t.name, prefix: "\uFEFF" };
  const names = ["\uFEFF0", "\uFEFF1"];
  await client.runTransaction((transaction) => {
    const [buffer, key] = [new Uint8Array(1), { affinity: t.name, name: "" }];
    return Promise.all(names.map((name, index) => transaction.putBytes(Object.assign(key, { name }), buffer.fill(index))));
  });
  const { records } = await client.readRange(range);
  assert.deepEqual(records.map(({ key, value }) => [key?.name, ...(value?.kind.value as Uint8Array)]), [[names[0], 0], [names[1], 1]]);
  const codec = createProtobufCodec(BookingSchema);
  const entries = [["__proto__", "value"]];
  assert.deepEqual(Object.entries(codec.decodeValue(codec.encodeValue({ metadata: Object.fromEntries(entries) } as Booking)).metadata), entries);
});

test("a value that an encoder would change is refused", async (t) => {
  for (const value of [new Date(NaN), [undefined], new Number(NaN), /a/, new Error("text"), new ArrayBuffer(1), new Map().keys()]) {
    assert.throws(() => createJsonCodec().encodeValue({ value }), { code: "invalid_argument" });
  }
  const service = createClient(t).createServiceClient(TransactionService);
  await assert.rejects(service.listFinished({ criteria: { before: new Date() as never } }), { message: /before is not a plain object/ });
});

test("an inherited field is encoded or refused", async (t) => {
  class Job {
    id = "inherited-job";
    get cpuCount() {
      return 1;
    }
  }
  const codec = createJsonCodec();
  for (const job of [new Job(), new (class extends Job {})(), Object.create({ cpuCount: 1 })]) {
    assert.throws(() => codec.encodeValue([job]), { code: "invalid_argument", message: /cpuCount/ });
  }
  for (const job of [new (class { id = "a"; getId() {} })(), Object.assign(new Job(), { toJSON: () => ({ id: "a" }) }), { get id() { return "a"; } }]) {
    assert.deepEqual(codec.decodeValue(codec.encodeValue(job)), { id: "a" });
  }
  const key: Key = Object.create({ name: "test/\ud83d" });
  await assert.rejects(createClient(t).runTransaction((transaction) => transaction.getBytes(key)), { message: /name is not valid Unicode/ });
});

test("an object that has only private fields is refused", () => {
  class Amount {
    #cents = 5;
    getCents() {
      return this.#cents;
    }
  }
  const codec = createJsonCodec();
  for (const amount of [new Amount(), new (class extends Amount {})()]) {
    assert.throws(() => codec.encodeValue({ amount }), { code: "invalid_argument", message: /"amount" has only private/ });
  }
  for (const value of [{}, Object.create(null), new (class { getColor() { return "#fff"; } })(), Object.assign(new Amount(), { id: 1 }), Object.assign(new Amount(), { toJSON: () => 5 })]) {
    assert.equal(Buffer.from(codec.encodeValue(value)).toString(), JSON.stringify(value));
  }
});

test("an object whose private fields are compiled to WeakMaps is refused", () => {
  // The initialization of a field #cents for a target below ES2022, by tsc, esbuild, Babel and a minifier.
  const initializers = ["_Amount_cents.set(this, 5)", "__privateAdd(this, _cents, 5)", "_classPrivateFieldInitSpec(this, _cents, 5)", "e(this,t,5)"];
  for (const initializer of initializers) {
    const { prototype } = new Function(`return class { constructor() { ${initializer} } }`)() as Function;
    assert.throws(() => createJsonCodec().encodeValue(Object.create(prototype)), { code: "invalid_argument", message: /only private/ }, initializer);
  }
});

test("an object without a defined field is encoded although its class passes this to a function", () => {
  const statements = [
    "Object.assign(this, fields)", "Object.assign(this,e,t)", "assign(this, fields)", "n(this,e)", "Base.call(this, fields)", "this.save.bind(this, 1)",
    'Object.defineProperty(this, "status", {})', '__publicField(this, "status")', 'e(this,"status",t)', "Reflect.set(this, name, value)", "_.set(this, name, value)",
    "this.status = __runInitializers(this, _status_initializers, void 0)", "this.status=e(this,t,void 0)",
  ];
  for (const statement of statements) {
    const { prototype } = new Function(`return class { constructor() { ${statement} } }`)() as Function;
    assert.equal(Buffer.from(createJsonCodec().encodeValue(Object.create(prototype))).toString(), "{}", statement);
  }
});

/** encodeInstance returns the JSON or the error code for an instance without fields, of the class with the source text classSource. */
function encodeInstance(classSource: string): string {
  const { prototype } = new Function(`return ${classSource}`)() as Function;
  try {
    return Buffer.from(createJsonCodec().encodeValue(Object.create(prototype))).toString();
  } catch (error) {
    return (error as FencetxError).code;
  }
}

test("an object whose private fields are compiled and minified is refused", (t) => {
  // The form in which Babel and a minifier initialize and set a field #amount.
  const outcome = encodeInstance("class{constructor(t){a(this,i,void 0),c(i,this,t)}getAmount(){return n(i,this)}}");
  expectFailure(t, "typescript-minified-class-misjudged", () => assert.equal(outcome, "invalid_argument"));
});

test("an object of a minified derived class without private fields is encoded", (t) => {
  // The form of Babel's _callSuper(this, Money, args) for ES5, after a minifier.
  const outcome = encodeInstance('function t(){var e;return e=o(this,t,[].concat(r)),u(e,"amount",void 0),e}');
  expectFailure(t, "typescript-minified-class-misjudged", () => assert.equal(outcome, "{}"));
});

test("an undefined public field does not hide that all others are private", () => {
  class Filter {
    site: string | undefined;
    constructor(site?: string) {
      this.site = site;
    }
  }
  class Amount extends Filter {
    #cents = 5;
    getCents() {
      return this.#cents;
    }
  }
  assert.throws(() => createJsonCodec().encodeValue(new Amount()), { code: "invalid_argument", message: /only private/ });
  assert.equal(Buffer.from(createJsonCodec().encodeValue(new Filter())).toString(), "{}");
});

test("a queued operation keeps its inherited options", async () => {
  const order = new KeyOrder();
  const options = { maxAttempts: 1, signal: new AbortController().signal };
  void order.runInOrder("key", undefined, {}, async () => {});
  const { maxAttempts, signal } = await order.runInOrder("key", undefined, Object.create(options), async (remaining) => remaining);
  assert.deepEqual({ maxAttempts, signal }, options);
});

test("a commit keeps its inherited options", async (t) => {
  const transaction = await createClient(t).beginTransaction();
  await assert.rejects(transaction.commit(Object.create({ signal: AbortSignal.abort() })), { code: "canceled" });
  await transaction.abort();
});

test("a client keeps its inherited credentials", () => {
  const options = Object.assign(Object.create({ token: "two tokens" }), { urls: ["https://127.0.0.1:1"] });
  assert.throws(() => new Client(options), { code: "invalid_argument", message: /exactly one token/ });
});

test("an operation refuses a missing argument, and an option that it would ignore", async (t) => {
  const { key } = await createCounter(t);
  await createClient(t).runTransaction(async (transaction) => {
    for (const missing of [undefined, null] as never[]) {
      await assert.rejects(transaction.addToCounter(key, missing), { code: "invalid_argument", message: /delta/ });
      await assert.rejects(transaction.emitEvent(defineTopic("notes"), missing, {}), { code: "invalid_argument", message: /key/ });
      await assert.rejects(transaction.putCounter(key, missing), { code: "invalid_argument" });
      await assert.rejects(transaction.putBytes(key, missing), { code: "invalid_argument" });
      await assert.rejects(transaction.deleteRecord(missing), { code: "invalid_argument" });
    }
    await assert.rejects(transaction.putCounter(key, -1n, { floor: 0n } as object), { code: "invalid_argument", message: /floor/ });
    await assert.rejects(transaction.readRange({ prefix: "test/" }, { forUpdate: true } as object), { message: /option forUpdate/ });
    await assert.rejects(transaction.callProcedure(finishJob, "absent-job", { noWait: true } as object), { message: /option noWait/ });
  });
});

test("renewals leave a node that reaches no coordinator", async (t) => {
  const proxy = new FaultProxy();
  t.after(() => proxy.stopProxy());
  const client = createClient(t, [await proxy.startProxy(cluster.urls[0]!), cluster.urls[1]!]);
  const transaction = await client.beginTransaction();
  proxy.isPartitioned = true;
  await sleep(4000); // The deadline is 3 s.
  await transaction.commit();
});

test("keepAlive leaves a node that reaches no coordinator", async (t) => {
  const proxies = [new FaultProxy(), new FaultProxy()];
  for (const proxy of proxies) {
    t.after(() => proxy.stopProxy());
    proxy.isPartitioned = true;
  }
  const freight = createFreightClient(createClient(t, await Promise.all(proxies.map((proxy) => proxy.startProxy(cluster.urls[0]!)))));
  for (const _ of proxies) {
    assert.equal((await freight.keepAlive({ holdIds: ["hold"] })).unreachable.length, 1);
  }
  assert.deepEqual(proxies.map((proxy) => proxy.getBodies("KeepAlive").length), [1, 1]);
});

test("a burst of requests does not keep the event loop from running", async (t) => {
  const client = createClient(t);
  const openConnection = t.mock.method(Endpoint.prototype, "openConnection");
  const requests = Array.from({ length: 1000 }, () => client.describeCluster());
  await new Promise(setImmediate);
  const startCount = openConnection.mock.callCount();
  await Promise.all(requests);
  assert.ok(startCount < 500, `${startCount} of 1000 requests started before the next task`);
});

test("the error of a replaced session does not end the process", async (t) => {
  const manager = new SessionManager(cluster.urls[0]!, { pingIntervalMs: 60_000 }, {});
  t.after(() => manager.abort(new Error("the test has ended")));
  const stream = (await manager.request("GET", "/livez", {}, {})).on("error", () => undefined);
  const session = stream.session!;
  const closed = new Promise((resolve) => session.once("close", resolve));
  session.destroy(new Error("PING timed out"));
  assert.equal(await manager.connect(), "idle");
  await closed;
});

test("a client has 32 MiB of requests in flight", async (t) => {
  const client = createClient(t);
  const paddedInput = Buffer.from('"site-01"'.padEnd(1 << 20));
  const readPool = () => client.runProcedure({ ...getPool, input: bytesCodec }, paddedInput, { snapshot: true, maxAttempts: 1 });
  const pools = await Promise.all(Array.from({ length: 32 }, readPool));
  assert.ok(pools.every(({ site }) => site === "site-01"));
});

test("a stream beyond a GOAWAY is sent again and runs once", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const transaction = await client.beginTransaction();
  proxy.refusals.push("goaway");
  await transaction.addToCounter(key, 1n, { maxAttempts: 1 });
  proxy.refusals.push(...Array<"reset">(6).fill("reset"));
  await client.describeCluster();
  await transaction.addToCounter(key, 1n);
  proxy.refusals.push("goaway");
  await Promise.all(Array.from({ length: 20 }, () => transaction.addToCounter(key, 1n)));
  await transaction.commit();
  assert.equal(await readCounter(), 22n);
});

test("a refused stream that the proxy has forwarded does not run again", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  proxy.dropCode = constants.NGHTTP2_REFUSED_STREAM;
  proxy.dropCounts.set("Run", 1);
  await assert.rejects(client.runProcedure(finishJob, "absent-job"), { code: "outcome_unknown" });
  assert.equal(proxy.getBodies("Run").length, 1);
});

test("the reason of an aborted signal is not the node's answer", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  const controller = new AbortController();
  proxy.onAnswer = () => proxy.getBodies("Run").length > 0 && controller.abort(new ConnectError("another service refuses", Code.PermissionDenied, { "Content-Type": "application/json" }));
  await assert.rejects(client.runProcedure(finishJob, "absent-job", { signal: controller.signal }), { code: "outcome_unknown" });
});

test("a lost response of a hold is an unknown outcome", async (t) => {
  const { client, proxy } = await createProxiedClient(t);
  const controller = new AbortController();
  proxy.onAnswer = () => controller.abort();
  await assert.rejects(createFreightClient(client).hold({}, { signal: controller.signal }), { code: "outcome_unknown" });
});

test("a body that fails after its handle has committed is neither repeated nor replaced", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const client = createClient(t);
  const commitAndFail = async (transaction: Transaction) => {
    await transaction.addToCounter(key, 1n);
    await client.resumeTransaction(transaction.handle).commit();
    throw new FencetxError("unavailable", "the other service's response is lost");
  };
  const fallBack = (parent: Transaction) => parent.runChild(commitAndFail).catch(() => parent.addToCounter(key, 10n));
  await assert.rejects(client.runTransaction(fallBack, { maxAttempts: 1 }), { code: "unavailable" });
  assert.equal(await readCounter(), 0n);
  await assert.rejects(client.runTransaction(commitAndFail, { maxAttempts: 2 }), { code: "outcome_unknown" });
  assert.equal(await readCounter(), 1n);
});

test("a waiting consumer receives only the events that commit", async (t) => {
  const client = createClient(t);
  const topic = defineTopic<{ text: string }>("notes");
  const pendingPage = client.readFeed([topic], { waitMs: 60_000, timeoutMs: 90_000 });
  await client.runTransaction(async (transaction) => {
    const child = await transaction.beginChild();
    await child.emitEvent(topic, "key", { text: "aborted" });
    await child.abort();
    await transaction.emitEvent(topic, "key", { text: "committed" });
  });
  const [change] = (await pendingPage).changes;
  assert.deepEqual(change?.events.map((event) => decodeEvent(topic, event)), [{ text: "committed" }]);
});

test("a range of one affinity is read in pages, under a lock and from a snapshot", async (t) => {
  const client = createClient(t);
  const range = { affinity: t.name, prefix: "line/", limit: 2 };
  const first = await client.runTransaction(async (transaction) => {
    for (const number of [3n, 1n, 2n]) {
      await transaction.putCounter({ affinity: t.name, name: `line/${number}` }, number);
    }
    return transaction.readRange(range);
  });
  const second = await client.readRange({ ...range, cursor: first.cursor });
  assert.deepEqual([...first.records, ...second.records].map(({ value }) => value?.kind.value), [1n, 2n, 3n]);
  assert.deepEqual([second.records[0]?.key?.name, second.cursor], ["line/3", ""]);
  await assert.rejects(client.readRange({ prefx: "line/" } as never), { code: "invalid_argument" });
  await assert.rejects(client.readIndex({ index: "unknown", term: "red" }, { maxAttempts: 1 }), { code: "unimplemented" });
});

test("a range and a lookup keep their inherited fields", async (t) => {
  const client = createClient(t);
  class BoundedRange {
    affinity = t.name;
    prefix = "line/";
    get end() {
      return "line/2";
    }
  }
  const lockedPage = await client.runTransaction(async (transaction) => {
    for (const number of [1n, 2n]) {
      await transaction.putCounter({ affinity: t.name, name: `line/${number}` }, number);
    }
    return transaction.readRange(new BoundedRange());
  });
  const snapshotPage = await client.readRange(new BoundedRange());
  const lookup = Object.assign(Object.create({ limit: 1.5 }), { index: "unknown", term: "red" });
  const lookupCode = await client.readIndex(lookup, { maxAttempts: 1 }).catch((error: FencetxError) => error.code);
  assert.deepEqual([lockedPage.records.length, snapshotPage.records.length, lookupCode], [1, 1, "invalid_argument"]);
});
