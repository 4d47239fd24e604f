// Procedures and interactive transactions, against `dev` of examples/scheduler.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { getEventListeners, once } from "node:events";
import { constants } from "node:http2";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { runInNewContext } from "node:vm";

import { fromBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

import { Endpoint } from "../src/endpoint.js";
import { BookingSchema, createFreightClient, type Booking } from "../src/freight.js";
import { BeginRequestSchema, KeySchema, RenewRequestSchema, RunRequestSchema, TransactionService } from "../src/gen/fencetx/v1/transaction_pb.js";
import { bytesCodec, Client, createJsonCodec, createProtobufCodec, decodeEvent, defineProcedure, defineTopic, FencetxError, isFencetxError, type Key, type Transaction } from "../src/index.js";
import { KeyOrder } from "../src/order.js";
import { SessionManager } from "../src/session.js";
import { findFreePorts, sites, waitUntil } from "./cluster.js";
import { cluster, createClient, createCounter, createProxiedClient, finishJob, getPool, submitJob } from "./fixture.js";
import { FaultProxy, startSlowLink } from "./proxy.js";

/** checkChildFailure runs body in a child of transaction, where it must fail with expected. */
async function checkChildFailure(transaction: Transaction, body: (child: Transaction) => Promise<unknown>, expected: object): Promise<void> {
  const result = await transaction.tryChild(body);
  await assert.rejects(result.ok ? Promise.resolve() : Promise.reject(result.error), expected);
}

test("a procedure runs alone, as a snapshot and as a subtransaction", async (t) => {
  const client = createClient(t);
  const job = { id: "job-1", sites, cpuCount: 8, gpuCount: 2 };
  assert.deepEqual(await client.runProcedure(submitJob, job), { site: "site-02", cpuCount: 8, gpuCount: 2 });
  assert.deepEqual(await client.runProcedure(getPool, "site-02", { snapshot: true }), { site: "site-02", cpuCount: 56, gpuCount: 2 });
  await client.runTransaction(async (transaction) => {
    const oversizedJob = { ...job, id: "job-2", gpuCount: 99 };
    const result = await transaction.tryCallProcedure(submitJob, oversizedJob);
    assert.ok(!result.ok && isFencetxError(result.error, "application", "no_capacity") && result.error.retryClass === "never");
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
  for (const invalid of [[], [{ input: "site-01", timeoutMs: 1 }]]) {
    await assert.rejects(client.runTransaction((transaction) => transaction.callFirst(getPool, invalid)), { code: "invalid_argument" });
  }
  const { index, output } = await client.runTransaction((transaction) => transaction.callFirst(submitJob, listAlternatives(1)));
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
    await checkChildFailure(transaction, (child) => child.getCounter(key), { code: "invalid_argument" });
    await checkChildFailure(transaction, (child) => child.putCounter(key, 2n ** 63n), { code: "invalid_argument" });
    await transaction.putCounter(key, 1n);
    await checkChildFailure(transaction, (child) => child.addToCounter(key, 2n, { ceiling: 2n }), { code: "out_of_bounds" });
    await transaction.deleteRecord(key);
    assert.equal(await transaction.getBytes(key), undefined);
  });
});

test("an aborted child undoes its committed children, and its parent commits", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const failure = new Error("the child fails");
  await createClient(t).runTransaction(async (transaction) => {
    await Promise.all([1n, 2n].map((delta) => transaction.runChild((child) => child.addToCounter(key, delta))));
    const result = await transaction.tryChild(async (child) => {
      await child.runChild((grandchild) => grandchild.addToCounter(key, 100n));
      throw failure;
    });
    assert.deepEqual(result, { ok: false, error: failure });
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

test("an oversubscribed counter is not retried", async (t) => {
  let attemptCount = 0;
  const failAttempt = () => Promise.reject(new FencetxError("conflict", `attempt ${++attemptCount}`, { reason: "oversubscribed" }));
  await assert.rejects(createClient(t).runTransaction(failAttempt, { maxAttempts: 3 }), { code: "conflict", reason: "oversubscribed" });
  assert.equal(attemptCount, 1);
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
    await checkChildFailure(transaction, (child) => child.addToCounter(key, 100n), { code: "unavailable" });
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
  await client.runTransaction((parent) => checkChildFailure(parent, (child) => child.callProcedure(mismatched, job), { code: "internal" }));
  await assert.rejects(client.runTransaction((parent) => parent.tryCallProcedure(mismatched, job)), { reason: "output_undecodable" });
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
    await Promise.all([5n, 3n].map((amount) => transaction.tryAddToCounter(key, amount, { ceiling: 5n })));
  });
  assert.equal(await readCounter(), 5n);
});

test("concurrent Adds keep their order wherever it decides whether they succeed", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  for (const [firstBounds, secondBounds] of [[{ ceiling: 5n }, {}], [{ floor: 5n }, { floor: 5n }]]) {
    await client.runTransaction(async (transaction) => {
      await transaction.putCounter(key, 0n);
      proxy.delaysMs.push(200);
      await Promise.all([transaction.addToCounter(key, 5n, firstBounds), transaction.addToCounter(key, 3n, secondBounds)]);
    });
    assert.equal(await readCounter(), 8n);
  }
});

test("Adds of one kind run concurrently after the first", async () => {
  const order = new KeyOrder();
  let finishedCount = 0;
  const sendAdd = async () => {
    const countAtStart = finishedCount;
    await sleep(1);
    finishedCount++;
    return countAtStart;
  };
  assert.deepEqual(await Promise.all([0, 1, 2, 3].map(() => order.runInOrder("key", "add 0", {}, sendAdd))), [0, 1, 1, 1]);
});

test("the default timeout ends the wait for an earlier operation", async (t) => {
  const order = new KeyOrder();
  void order.runInOrder("key", "write", {}, () => sleep(10));
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const operation = order.runInOrder("key", "write", {}, async () => {});
  t.mock.timers.tick(30_000);
  t.mock.timers.reset();
  await assert.rejects(operation, { code: "canceled" });
});

test("the timeout of an operation includes its wait for an earlier one", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  await client.runTransaction(async (transaction) => {
    proxy.delaysMs.push(300);
    const [, result] = await Promise.all([transaction.putCounter(key, 1n), transaction.tryAddToCounter(key, 20n, { timeoutMs: 100 }), transaction.addToCounter(key, 300n)]);
    assert.ok(!result.ok && isFencetxError(result.error, "canceled", "deadline_exceeded"));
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

test("a lost result of a shared handle is definite, also without a confirmed abort", async (t) => {
  const { key, readCounter } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const owner = createClient(t);
  for (const lostAbortCount of [0, Infinity]) {
    const transaction = await owner.beginTransaction();
    proxy.dropCounts.set("Add", 1).set("Abort", lostAbortCount);
    await assert.rejects(client.resumeTransaction(transaction.handle).addToCounter(key, 1n), { code: "unavailable" });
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
  const partialValues = [Object.assign([1], { total: 1 }), { [Symbol("cents")]: 5 }, Object.defineProperty({}, "cents", { value: 5 }), new Uint8Array(1), { toJSON() {} }];
  for (const value of [new Date(NaN), [undefined], new Number(NaN), /a/, new Error("text"), new ArrayBuffer(1), new Map().keys(), ...partialValues]) {
    assert.throws(() => createJsonCodec().encodeValue({ value }), { code: "invalid_argument" });
  }
  assert.throws(() => createJsonCodec().encodeValue({ toJSON() {} }), { message: /toJSON that returns undefined/ });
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
    assert.throws(() => codec.encodeValue([job]), { code: "invalid_argument", message: /not a plain object/ });
  }
  for (const job of [runInNewContext("({ id: 'a' })"), Object.assign(new Job(), { toJSON: () => ({ id: "a" }) }), { get id() { return "a"; } }]) {
    assert.deepEqual(codec.decodeValue(codec.encodeValue(job)), { id: "a" });
  }
  const key: Key = Object.create({ name: "test/\ud83d" });
  await assert.rejects(createClient(t).runTransaction((transaction) => transaction.getBytes(key)), { message: /name is not valid Unicode/ });
});

test("an instance of a class needs toJSON, whatever the source text of the class", () => {
  const classSources = [
    "class { #cents = 5; getCents() { return this.#cents; } }",
    "class { id = 1; site; #cents = 5; }",
    "class extends class { #cents = 5; } {}",
    "class extends Array { #cents = 5; }",
    // A private field as tsc compiles it, and as Babel and a minifier do.
    "class { constructor() { i.set(this, 5); } }",
    "class{constructor(t){a(this,i,void 0),a(this,i,5)}}",
    // A minified derived class without a private field.
    "function t(){var e;return e=o(this,t,[]),e}",
  ];
  const helpers = "const i = new WeakMap(), a = (self, map, value) => map.set(self, value), o = (self) => self;";
  const codec = createJsonCodec();
  for (const source of classSources) {
    const amount: object = new Function(`${helpers} return new (${source})()`)();
    assert.throws(() => codec.encodeValue({ amount }), { code: "invalid_argument", message: /"amount" is not a plain.*toJSON/ }, source);
    assert.equal(codec.decodeValue(codec.encodeValue(Object.assign(amount, { toJSON: () => 5 }))), 5, source);
  }
  for (const value of [{}, { site: undefined }, Object.create(null), [[1], {}], runInNewContext("[{}]"), new Date(0)]) {
    assert.equal(Buffer.from(codec.encodeValue(value)).toString(), JSON.stringify(value));
  }
});

test("finished requests and children leave nothing in a long-lived signal", async (t) => {
  const { key } = await createCounter(t);
  const client = createClient(t);
  const { signal } = new AbortController();
  const emitWarning = t.mock.method(process, "emitWarning");
  // Node.js keeps the results of AbortSignal.any as WeakRefs in a hidden property of each source.
  const countReferences = (source: AbortSignal) => {
    const properties = Reflect.ownKeys(source).map((name) => Reflect.get(source, name));
    return getEventListeners(source, "abort").length + inspect(properties).split("WeakRef").length - 1;
  };
  await client.runTransaction(async (transaction) => {
    const initialCount = countReferences(transaction.signal);
    await Promise.all(Array.from({ length: 20 }, () => transaction.addToCounter(key, 1n, { signal })));
    await transaction.runChild((child) => child.getCounter(key, { signal }));
    assert.equal(countReferences(transaction.signal), initialCount);
  }, { signal });
  assert.deepEqual([countReferences(signal), emitWarning.mock.callCount()], [0, 0]);
});

test("an error after timeoutMs has the reason deadline_exceeded", async (t) => {
  const { key } = await createCounter(t);
  const { client, proxy } = await createProxiedClient(t);
  const expected = { reason: "deadline_exceeded", message: /^(?!.*(client canceled|proxy))/ };
  await client.describeCluster();
  proxy.delaysMs.push(2000);
  await assert.rejects(client.runProcedure(getPool, "site-01", { snapshot: true, timeoutMs: 100 }), expected);

  const transaction = await createClient(t).beginTransaction();
  await (await transaction.beginChild()).putCounter(key, 1n);
  await assert.rejects(transaction.putCounter(key, 2n, { timeoutMs: 200 }), expected);
});

test("a queued operation keeps its inherited options", async () => {
  const order = new KeyOrder();
  const options = { maxAttempts: 1, signal: new AbortController().signal };
  void order.runInOrder("key", "write", {}, async () => {});
  const { maxAttempts, signal } = await order.runInOrder("key", "write", Object.create(options), async (remaining) => remaining);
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
      await checkChildFailure(transaction, (child) => child.addToCounter(key, missing), { code: "invalid_argument", message: /delta/ });
      await checkChildFailure(transaction, (child) => child.emitEvent(defineTopic("notes"), missing, {}), { code: "invalid_argument", message: /key/ });
      await checkChildFailure(transaction, (child) => child.putCounter(key, missing), { code: "invalid_argument" });
      await checkChildFailure(transaction, (child) => child.putBytes(key, missing), { code: "invalid_argument" });
      await checkChildFailure(transaction, (child) => child.deleteRecord(missing), { code: "invalid_argument" });
    }
    await checkChildFailure(transaction, (child) => child.putCounter(key, -1n, { floor: 0n } as object), { code: "invalid_argument", message: /floor/ });
    await checkChildFailure(transaction, (child) => child.readRange({ prefix: "test/" }, { forUpdate: true } as object), { message: /option forUpdate/ });
    await checkChildFailure(transaction, (child) => child.callProcedure(finishJob, "absent-job", { noWait: true } as object), { message: /option noWait/ });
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
  const fallBack = (parent: Transaction) => parent.tryChild(commitAndFail).then(() => parent.addToCounter(key, 10n));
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
