// A failure makes its transaction rollback-only, whatever code does with the error, and whoever commits.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { TransactionService } from "../src/gen/fencetx/v1/transaction_pb.js";
import { isFencetxError, type Transaction } from "../src/index.js";
import { sites, waitUntil } from "./cluster.js";
import { createClient, createCounter, createProxiedClient, submitJob } from "./fixture.js";

type Body = (transaction: Transaction) => Promise<unknown>;

const advice = /tryChild, tryAddToCounter or tryCallProcedure/;
const oversizedJob = { id: "oversized-job", sites, cpuCount: 1, gpuCount: 99 };

/** createTransfer returns a debit that fails, a credit of another counter, and the reader of that counter. */
async function createTransfer(t: TestContext) {
  const { key, readCounter } = await createCounter(t);
  const source = { ...key, name: `${key.name}/source` };
  await createClient(t).runTransaction((transaction) => transaction.putCounter(source, 0n));
  const debitSource: Body = (transaction) => transaction.addToCounter(source, -1n);
  const creditTarget: Body = (transaction) => transaction.addToCounter(key, 1n);
  return { source, target: key, debitSource, creditTarget, readTarget: readCounter };
}

async function ignoreError(promise: Promise<unknown>): Promise<void> {
  try {
    await promise;
  } catch {}
}

function rethrowError(error: Error): never {
  assert.ok(error.message);
  throw error;
}

/** Each pattern handles, reads or drops the error of start, and then lets the body continue. */
const patterns: Record<string, (start: () => Promise<unknown>, transaction: Transaction) => unknown> = {
  "no await": (start) => void start(),
  "a discarded Promise.resolve": (start) => void Promise.resolve(start()),
  "an empty catch block": (start) => ignoreError(start()),
  "a catch block that waits": (start) => ignoreError(start()).then(() => sleep(1)),
  "a handler that reads the error": (start) => start().catch(String),
  "an unread Promise.allSettled": (start) => Promise.allSettled([start(), start()]),
  "a logged Promise.allSettled": (start) => Promise.allSettled([start(), start()]).then(inspect),
  "Promise.all after another error": (start) => ignoreError(Promise.all([Promise.reject(new Error("other")), start()])),
  "Promise.race": (start) => Promise.race([start().catch(rethrowError), "timeout"]),
  "Promise.any": (start) => Promise.any([start().catch(rethrowError), "other"]),
  "a generator in a combinator": (start) => {
    function* startMembers(): Generator<unknown> {
      yield "timeout";
      yield start().catch(rethrowError);
    }
    return Promise.race(startMembers());
  },
  "a concurrency limiter": (start) => {
    const helper = start().catch(rethrowError);
    const slotRelease = ignoreError(helper);
    return Promise.race(["timeout", helper]).then(() => slotRelease);
  },
  "the reject of a settled promise": (start) => new Promise((resolve, reject) => resolve(void start().catch(reject))),
  "a rethrow after the end of the transaction": (start, { signal }) => {
    const end = once(signal, "abort");
    const operation = start();
    return Promise.race([operation.catch((error) => end.then(() => rethrowError(error))), Promise.allSettled([operation])]);
  },
};

for (const [patternName, applyPattern] of Object.entries(patterns)) {
  test(`a failure prevents the commit after ${patternName}`, async (t) => {
    const { source, debitSource, creditTarget, readTarget } = await createTransfer(t);
    const client = createClient(t);
    const soldOut = new RangeError("sold out");
    const failures: [Body, string][] = [
      [debitSource, "out_of_bounds"],
      [(transaction) => transaction.putCounter(source, 2n ** 63n), "invalid_argument"],
      [(transaction) => transaction.getCounter(source, { signal: AbortSignal.abort() }), "canceled"],
      [(transaction) => transaction.callProcedure(submitJob, oversizedJob), "application"],
      [(transaction) => transaction.callFirst(submitJob, [{ input: oversizedJob }]), "application"],
      [(transaction) => transaction.runChild((child) => child.runChild(debitSource)), "out_of_bounds"],
      [(transaction) => transaction.runChild(() => Promise.reject(soldOut)), "invalid_argument"],
    ];
    for (const [startFailure, code] of failures) {
      const run = client.runTransaction(async (transaction) => {
        await creditTarget(transaction);
        await applyPattern(() => startFailure(transaction), transaction);
      });
      await assert.rejects(run, { code, message: advice }, String(startFailure));
    }
    assert.equal(await readTarget(), 0n);
  });
}

test("each later operation and commit has the first error, and names the try methods", async (t) => {
  const { source, debitSource, creditTarget } = await createTransfer(t);
  const transaction = await createClient(t).beginTransaction();
  const cause = await debitSource(transaction).catch((error: unknown) => error);
  const expected = { code: "out_of_bounds", message: advice, cause };
  await assert.rejects(creditTarget(transaction), expected);
  await assert.rejects(transaction.tryAddToCounter(source, 1n), expected);
  await assert.rejects(transaction.commit(), expected);
  await transaction.abort();
});

test("Promise.all rejects with the error of the child that failed first", async (t) => {
  const { target, creditTarget } = await createTransfer(t);
  const soldOut = new RangeError("sold out");
  const run = createClient(t).runTransaction(async (transaction) => {
    await (await transaction.beginChild()).putCounter(target, 0n);
    const failingChild = transaction.runChild((child) => child.runChild(() => Promise.reject(soldOut)));
    await Promise.all([creditTarget(transaction), failingChild]);
  });
  await assert.rejects(run, (error) => error === soldOut);
});

test("a try method contains a failure, and undoes only its own work", async (t) => {
  const { source, target, debitSource, creditTarget, readTarget } = await createTransfer(t);
  await createClient(t).runTransaction(async (transaction) => {
    const results = await Promise.all([
      transaction.tryAddToCounter(source, -1n),
      transaction.tryChild((child) => creditTarget(child).then(() => child.runChild(debitSource))),
      transaction.tryChild((child) => creditTarget(child).then(() => ignoreError(debitSource(child)))),
    ]);
    assert.ok(results.every((result) => !result.ok && isFencetxError(result.error, "out_of_bounds")), inspect(results));
    assert.deepEqual(await transaction.tryAddToCounter(target, 10n), { ok: true, value: undefined });
    assert.deepEqual(await transaction.tryChild((child) => child.getCounter(target)), { ok: true, value: 10n });
  });
  assert.equal(await readTarget(), 10n);
});

test("a try method rejects after a lost result, and after the end of its transaction", async (t) => {
  const { target, creditTarget, readTarget } = await createTransfer(t);
  const { client, proxy } = await createProxiedClient(t);
  proxy.dropCounts.set("Add", 1);
  await assert.rejects((await client.beginTransaction()).tryAddToCounter(target, 1n), { code: "unavailable" });
  const transaction = await client.beginTransaction();
  const otherHolder = client.resumeTransaction(transaction.handle);
  await assert.rejects(transaction.tryChild((child) => otherHolder.abort().then(() => creditTarget(child))), { code: "aborted" });
  assert.equal(await readTarget(), 0n);
});

test("a failure in a child from beginChild fails the parent, also after an abort or in another holder", async (t) => {
  const { debitSource, creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  for (const [isResumed, code] of [[false, "out_of_bounds"], [true, "aborted"]] as const) {
    const transaction = await client.beginTransaction();
    await creditTarget(transaction);
    const child = await transaction.beginChild();
    await ignoreError(debitSource(isResumed ? client.resumeTransaction(child.handle) : child));
    await child.abort();
    await assert.rejects(transaction.commit(), { code });
  }
  assert.equal(await readTarget(), 0n);
});

test("commit waits for a pending operation, and fails if other code awaits it", async (t) => {
  const { creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  await client.runTransaction(async (transaction) => void creditTarget(transaction));
  const creditTwice = async (transaction: Transaction, delayMs: number) => {
    await creditTarget(transaction);
    await (delayMs > 0 ? sleep(delayMs) : undefined);
    await creditTarget(transaction);
  };
  const helpers: Body[] = [
    creditTarget,
    (transaction) => creditTwice(transaction, 0),
    (transaction) => creditTwice(transaction, 200),
    (transaction) => transaction.runChild((child) => creditTwice(child, 20)),
  ];
  for (const helper of helpers) {
    const abandonHelper: Body = (transaction) => Promise.race([helper(transaction), "timeout"]);
    for (const body of [abandonHelper, (parent: Transaction) => parent.runChild(abandonHelper)]) {
      await assert.rejects(client.runTransaction(body), { code: "invalid_argument", message: /await (it|each helper)/ });
    }
  }
  assert.equal(await readTarget(), 1n);
});

test("an operation after the top-level commit rejects, and emits a warning", async (t) => {
  const { creditTarget } = await createTransfer(t);
  const transaction = await createClient(t).runTransaction(async (open) => open);
  const warning = once(process, "warning");
  await assert.rejects(creditTarget(transaction), { reason: "already_committed" });
  assert.equal((await warning)[0].code, "FENCETX_LATE_OPERATION");
});

test("an operation on a committed subtransaction fails the ancestor that has its writes", async (t) => {
  const { creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  const creditChild = (parent: Transaction) => parent.runChild((child) => creditTarget(child).then(() => child));
  const commitResumed = async (parent: Transaction, work: (worker: Transaction) => Promise<Transaction>) => {
    const worker = client.resumeTransaction((await parent.beginChild()).handle);
    const result = await work(worker);
    await worker.commit();
    return result;
  };
  const creditWorker = (worker: Transaction) => creditTarget(worker).then(() => worker);
  const commitCredits: ((parent: Transaction) => Promise<Transaction>)[] = [
    creditChild,
    (parent) => parent.runChild(creditChild),
    (parent) => commitResumed(parent, creditWorker),
    (parent) => commitResumed(parent, creditChild),
    (parent) => parent.runChild((child) => commitResumed(child, creditWorker)),
    async (parent) => client.resumeTransaction((await commitResumed(parent, creditWorker)).handle),
  ];
  for (const commitCredit of commitCredits) {
    for (const lateOperation of [creditTarget, (late: Transaction) => late.tryChild(creditTarget)]) {
      const run = client.runTransaction(async (parent) => ignoreError(lateOperation(await commitCredit(parent))));
      await assert.rejects(run, { code: "invalid_argument", message: /began after the commit/ }, `${commitCredit} ${lateOperation}`);
    }
  }
  assert.equal(await readTarget(), 0n);
});

test("children and other holders use the locks of a shared transaction's later write", async (t) => {
  const { target, creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  await client.runTransaction(async (owner) => {
    const earlierChild = await owner.beginChild();
    const worker = client.resumeTransaction(owner.handle);
    const laterChild = await owner.beginChild();
    await owner.putCounter(target, 5n);
    for (const relative of [earlierChild, laterChild, await worker.beginChild()]) {
      await creditTarget(relative);
      await relative.commit();
    }
  });
  assert.equal(await readTarget(), 8n);
});

test("a shared subtransaction has the depth limit of any other, and contains that failure", async (t) => {
  const { target, creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  const maxDepth = 32;
  const runAtDepth = async (transaction: Transaction, depth: number): Promise<void> => {
    const otherHolder = client.resumeTransaction(transaction.handle);
    if (depth === maxDepth) {
      const result = await transaction.tryAddToCounter(target, 1n);
      assert.match(result.ok ? "" : result.error.message, /depth/);
      return;
    }
    await creditTarget(transaction);
    await assert.rejects(otherHolder.commit(), { message: /unfinished/ });
    await transaction.runChild((child) => runAtDepth(child, depth + 1));
  };
  await client.runTransaction((transaction) => runAtDepth(transaction, 0));
  assert.equal(await readTarget(), BigInt(maxDepth));
});

test("a parent cannot commit before the service that has its child's handle, also if no request arrives", async (t) => {
  const { debitSource, creditTarget, readTarget } = await createTransfer(t);
  const service = createClient(t);
  service.close();
  const run = createClient(t).runTransaction(async (owner) => {
    await creditTarget(owner);
    await ignoreError(debitSource(service.resumeTransaction((await owner.beginChild()).handle)));
  });
  await assert.rejects(run, { code: "invalid_argument", message: /unfinished/ });
  assert.equal(await readTarget(), 0n);
});

test("the coordinator records a failure with rollbackOnFailure, and no other", async (t) => {
  const { source } = await createTransfer(t);
  const service = createClient(t).createServiceClient(TransactionService);
  const job = { procedure: submitJob.name, arguments: submitJob.input.encodeValue(oversizedJob) };
  const failures: [(fields: { handle: string; rollbackOnFailure: boolean }) => Promise<unknown>, string][] = [
    [(fields) => assert.rejects(service.add({ ...fields, key: source, delta: -1n })), "out_of_bounds"],
    [(fields) => assert.rejects(service.call({ ...fields, ...job })), "application"],
    [(fields) => assert.rejects(service.callFirst({ ...fields, alternatives: [job] })), "application"],
    [(fields) => service.beginChild(fields).then(({ handle }) => service.abort({ handle })), "aborted"],
  ];
  for (const [runFailure, code] of failures) {
    for (const rollbackOnFailure of [false, true]) {
      const { handle } = await service.begin({});
      await runFailure({ handle, rollbackOnFailure });
      const commit = service.commit({ handle });
      await (rollbackOnFailure ? assert.rejects(commit, { code }) : commit);
    }
  }
});

test("no other holder commits before the worker does, or after its failure", async (t) => {
  const { debitSource, creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  for (const sharing of ["top-level handle", "child handle", "owner works"]) {
    const top = await client.beginTransaction();
    const owner = sharing === "child handle" ? await top.beginChild() : top;
    const resumed = client.resumeTransaction(owner.handle);
    const [worker, committer] = sharing === "owner works" ? [owner, resumed] : [resumed, owner];
    await creditTarget(worker);
    await assert.rejects(committer.commit(), { code: "invalid_argument", message: /unfinished/ }, sharing);
    await ignoreError(debitSource(worker));
    await assert.rejects(committer.commit(), { code: "aborted" }, sharing);
    await assert.rejects(worker.commit(), { code: "out_of_bounds" }, sharing);
    await assert.rejects(top.commit(), sharing);
  }
  assert.equal(await readTarget(), 0n);
});

test("no other holder commits while an operation or its error is in flight", async (t) => {
  const { debitSource } = await createTransfer(t);
  const { client, proxy } = await createProxiedClient(t);
  const owner = await createClient(t).beginTransaction();
  // The proxy delays the Add, and answers it only after the second commit.
  const laterCommit = new Promise((resolve) => (proxy.onRepeat = () => owner.commit().then(resolve, resolve)));
  proxy.repeatedMethods.add("Add");
  proxy.delaysMs.push(0, 300);
  const debit = debitSource(client.resumeTransaction(owner.handle));
  await waitUntil(async () => assert.equal(proxy.getBodies("Add").length, 1));
  await assert.rejects(owner.commit());
  assert.match(String(await laterCommit), /unfinished/);
  await assert.rejects(debit);
});

test("no other holder commits the credit of a worker whose debit reaches no coordinator", async (t) => {
  const { debitSource, creditTarget } = await createTransfer(t);
  const owner = await createClient(t).beginTransaction();
  const client = createClient(t);
  const worker = client.resumeTransaction(owner.handle);
  await creditTarget(worker);
  client.close();
  await assert.rejects(debitSource(worker), { code: "canceled" });
  await assert.rejects(owner.commit(), { message: /unfinished/ });
  await owner.abort();
});

test("another holder commits at once after a contained failure that the worker awaited through finally", async (t) => {
  const { debitSource, creditTarget, readTarget } = await createTransfer(t);
  const client = createClient(t);
  const owner = await client.beginTransaction();
  const worker = client.resumeTransaction(owner.handle);
  await worker.runChild(creditTarget);
  const attempt = worker.tryChild(debitSource);
  await new Promise<void>((resolve) => void attempt.finally(resolve));
  assert.equal((await attempt).ok, false);
  await owner.commit();
  assert.equal(await readTarget(), 1n);
});

test("each holder commits its own work, whose locks its children can use", async (t) => {
  const { source, target, readTarget } = await createTransfer(t);
  const client = createClient(t);
  const owner = await client.beginTransaction();
  const pendingWrite = owner.putCounter(target, 1n);
  assert.throws(() => owner.handle, { code: "invalid_argument", message: /pending/ });
  await pendingWrite;
  const worker = client.resumeTransaction(owner.handle);
  await owner.putCounter(source, 1n);
  await worker.putCounter(target, (await worker.getCounter(target))! + 20n);
  await worker.runChild((child) => child.addToCounter(target, 300n));
  await assert.rejects(worker.commit(), { message: /unfinished/ });
  assert.equal(await owner.commit(), await worker.commit());
  assert.equal(await readTarget(), 321n);
});

test("the signal of commit ends its wait for the holder's subtransaction", async (t) => {
  const { target, readTarget } = await createTransfer(t);
  const { client, proxy } = await createProxiedClient(t);
  const owner = await client.beginTransaction();
  assert.ok(owner.handle);
  const barrierResponse = new EventTarget();
  const isReleased = once(barrierResponse, "release");
  // The proxy answers the BeginChild only after the release.
  proxy.repeatedMethods.add("BeginChild");
  proxy.onRepeat = async () => void (await isReleased);
  assert.equal((await owner.tryAddToCounter(target, 1n, { signal: AbortSignal.abort() })).ok, false);
  await assert.rejects(owner.commit({ signal: AbortSignal.abort() }), { code: "canceled", message: /holder's subtransaction/ });
  await owner.abort();
  barrierResponse.dispatchEvent(new Event("release"));
  assert.equal(await readTarget(), 0n);
});
