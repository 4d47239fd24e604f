// Each helper that throws an operation's error again, under each caller that drops or handles it.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { Client, isFencetxError, type FencetxError, type Transaction } from "../src/index.js";
import { Cluster } from "./cluster.js";
import { expectFailure } from "./knownbug.js";

const cluster = new Cluster();
const key = { site: "site-02", name: "test/balance" };
let client: Client;
before(async () => {
  await cluster.startDev("./examples/scheduler");
  client = new Client({ urls: cluster.urls });
  await client.runTransaction((transaction) => transaction.putCounter(key, 0n));
});
after(() => {
  client.close();
  return cluster.stopCluster();
});

type Body = (transaction: Transaction) => Promise<unknown>;

const overdrawCounter = (transaction: Transaction) => transaction.addToCounter(key, -1n);
const getOutcome = (body: Body) => client.runTransaction(body).then(() => "committed", (error: FencetxError) => error.code);

function createHelper(handleError: (error: unknown) => unknown): Body {
  return async (transaction) => {
    try {
      await overdrawCounter(transaction);
    } catch (error) {
      assert.ok(isFencetxError(error, "out_of_bounds"));
      await handleError(error);
    }
  };
}

function throwError(error: unknown): never {
  throw error;
}

const rethrowError = createHelper(throwError);

const helpers: Record<string, Body> = {
  "a rethrow": rethrowError,
  "a rethrow after a timer": (transaction) => sleep(1).then(async () => (await sleep(1), await rethrowError(transaction))),
  "a delayed rethrow": createHelper((error) => sleep(1).then(() => throwError(error))),
  "a conversion": createHelper(() => throwError(new Error("sold out"))),
  "a delayed conversion": createHelper((cause) => sleep(1).then(() => throwError(new Error("sold out", { cause })))),
  "a handler that throws": (transaction) => overdrawCounter(transaction).then(String).catch(throwError).finally(Date.now),
  "a forwarded error": (transaction) => new Promise((_, reject) => void createHelper(reject)(transaction)),
  "a finally handler with an operation": (transaction) => overdrawCounter(transaction).finally(() => transaction.getCounter(key)),
  "a finally block with an operation": async (transaction) => {
    try {
      await overdrawCounter(transaction);
    } finally {
      await transaction.getCounter(key);
    }
  },
  "a finally block that aborts the only child": async (transaction) => {
    const child = await transaction.beginChild();
    try {
      await overdrawCounter(child);
    } finally {
      await child.abort();
    }
  },
};

const droppingCallers: Record<string, (helper: Promise<unknown>) => Promise<unknown>> = {
  "Promise.all": (helper) => Promise.all([Promise.reject(new Error("other")), helper]).catch(String),
  "Promise.race": (helper) => Promise.race(["timeout", helper]),
  "Promise.any with an earlier success": (helper) => Promise.any([helper, "other"]),
  "Promise.any with a later success": (helper) => Promise.any([helper, Promise.allSettled([helper]).then(() => sleep(1))]),
  "nested combinators": (helper) => Promise.race([Promise.all([helper]), "timeout"]),
  "a timeout wrapper": (helper) => new Promise((resolve, reject) => resolve(void helper.then(resolve, reject))),
};

async function ignoreError(helper: Promise<unknown>): Promise<void> {
  try {
    await helper;
  } catch {}
}

const handlingCallers: typeof droppingCallers = {
  "a catch block": ignoreError,
  "a handler": (helper) => helper.catch(() => undefined),
  "a handler whose result is unused": (helper) => Promise.resolve(void helper.catch(() => undefined)),
  "a handler beside a race": (helper) => Promise.race([helper, void helper.catch(() => undefined)]),
  "the first error of Promise.all": (helper) => ignoreError(Promise.all([helper, "other"])),
  "the error of Promise.any": (helper) => ignoreError(Promise.any([helper, Promise.allSettled([helper]).then(throwError)])),
  "the last member of Promise.allSettled": (helper) => Promise.allSettled(["other", helper]),
  "the first member of Promise.allSettled": (helper) => Promise.allSettled([helper, Promise.allSettled([helper]).then(() => sleep(1))]),
  "a catch block after a race": (helper) => Promise.race([helper, "timeout"]).then(() => ignoreError(helper)),
  "a read after a race": async (helper) => {
    const results = Promise.allSettled([helper]);
    await Promise.race([helper, "timeout"]);
    assert.ok((await results).every((result) => result.status === "rejected" && result.reason.message));
  },
};

for (const [callers, expected] of [[droppingCallers, "out_of_bounds"], [handlingCallers, "committed"]] as const) {
  for (const [callerName, callHelper] of Object.entries(callers)) {
    test(`a helper's error gives ${expected} with ${callerName}`, async () => {
      for (const [helperName, runHelper] of Object.entries(helpers)) {
        const outcome = await getOutcome(async (transaction) => {
          const helper = runHelper(transaction);
          await callHelper(helper);
          await Promise.allSettled([helper]);
          await sleep(1);
        });
        assert.equal(outcome, expected, helperName);
      }
    });
  }
}

test("a helper that has handled its error may lose a race and be cancelled", async () => {
  await client.runTransaction(async (transaction) => {
    const controller = new AbortController();
    const helper = createHelper(() => (setTimeout(() => controller.abort()), sleep(60_000, undefined, controller)))(transaction);
    await Promise.race([helper, "timeout"]);
    await Promise.allSettled([helper]);
  });
});

test("a parent commits after it has aborted its only child for another cause than a dropped error", async () => {
  await client.runTransaction(async (transaction) => {
    const child = await transaction.beginChild();
    const debit = overdrawCounter(child);
    await Promise.race([debit, "timeout"]);
    await Promise.allSettled([debit]);
    await child.abort();
  });
});

test("a finally block that commits is no receipt, and neither is Promise.allSettled beside another operation", async () => {
  const transaction = await client.beginTransaction();
  let outcome: string | undefined;
  await assert.rejects(async () => {
    try {
      await overdrawCounter(transaction);
    } finally {
      await sleep(1);
      outcome = await transaction.commit().then(() => "committed", (error: FencetxError) => error.code);
    }
  });
  assert.equal(outcome, "out_of_bounds");
  assert.equal(await getOutcome((other) => Promise.allSettled([other.getCounter(key), overdrawCounter(other)])), "out_of_bounds");
});

test("a handler that an executor passes to an operation's promise is a receipt", async () => {
  await client.runTransaction(async (transaction) => {
    const debit = overdrawCounter(transaction);
    await new Promise((resolve) => resolve(void debit.then(undefined, () => undefined)));
    await Promise.allSettled([debit]);
    await sleep(1);
  });
});

test("a loop that has caught an error retains no later transaction or error", async () => {
  setFlagsFromString("--expose-gc");
  const overlapping = await client.beginTransaction();
  const references: WeakRef<object>[] = [];
  for (let index = 0; index < 20; index++) {
    const transaction = await client.beginTransaction();
    references.push(new WeakRef(transaction));
    try {
      await overdrawCounter(transaction);
    } catch (error) {
      assert.ok(isFencetxError(error, "out_of_bounds"));
      references.push(new WeakRef(error));
    }
    await transaction.commit();
  }
  await sleep(1);
  runInNewContext("gc")();
  const retainedCount = references.filter((reference) => reference.deref() !== undefined).length;
  await overlapping.abort();
  assert.ok(retainedCount < 20, `${retainedCount} of 40 objects are retained`);
});

test("a loop retains no promise that it has rejected with a string", async () => {
  setFlagsFromString("--expose-gc");
  const transaction = await client.beginTransaction();
  const references: WeakRef<object>[] = [];
  for (let index = 0; index < 20; index++) {
    let rejectJob: (reason: string) => void = () => {};
    const job = new Promise((_, reject) => (rejectJob = reject));
    void job.catch(() => undefined);
    references.push(new WeakRef(job));
    try {
      await overdrawCounter(transaction);
    } catch {
      rejectJob("sold out");
    }
  }
  await sleep(1);
  runInNewContext("gc")();
  const retainedCount = references.filter((reference) => reference.deref() !== undefined).length;
  await transaction.abort();
  assert.ok(retainedCount < 10, `${retainedCount} of 20 promises are retained`);
});

test("a rethrown error that a combinator drops behind a concurrency limiter prevents the commit", async (t) => {
  const outcome = await getOutcome(async (transaction) => {
    const helper = rethrowError(transaction);
    const slotRelease = ignoreError(helper);
    await Promise.race(["timeout", helper]);
    await slotRelease;
  });
  expectFailure(t, "typescript-rethrown-error-dropped", () => assert.notEqual(outcome, "committed"));
});

test("a body commits after it has tested a dropped, converted error with instanceof", async (t) => {
  const outcome = await getOutcome(async (transaction) => {
    const helper = createHelper(() => throwError(new RangeError("sold out")))(transaction);
    await Promise.race(["timeout", helper]);
    const [result] = await Promise.allSettled([helper]);
    assert.ok(result.status === "rejected" && result.reason instanceof RangeError);
  });
  expectFailure(t, "typescript-unread-error-aborts", () => assert.equal(outcome, "committed"));
});

test("a body commits after it has read an error object that two concurrent children threw", async (t) => {
  const error = Object.assign(new Error("sold out"), { code: "sold_out" });
  const outcome = await getOutcome(async (transaction) => {
    const results = await Promise.allSettled([0, 1].map(() => transaction.runChild(() => Promise.reject(error))));
    assert.ok(results.every((result) => result.status === "rejected" && result.reason.code === "sold_out"));
  });
  expectFailure(t, "typescript-unread-error-aborts", () => assert.notEqual(outcome, "sold_out"));
});
