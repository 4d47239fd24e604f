// Each helper that throws an operation's error again, under each caller that drops or handles it.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, isFencetxError, type FencetxError, type Transaction } from "../src/index.js";
import { Cluster } from "./cluster.js";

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

test("the function that commits need not read the errors that it catches", async () => {
  for (const [debitCount, expected] of [[1, "committed"], [2, "out_of_bounds"]] as const) {
    const runBody = async (transaction: Transaction, callsCommit = false) => {
      try {
        await Promise.all([transaction.getCounter({ name: "test/absent" }), ...Array.from({ length: debitCount }, () => overdrawCounter(transaction))]);
      } catch {
        await Promise.all([transaction.getCounter(key), transaction.deleteRecord({ name: "test/absent" })]);
      }
      return callsCommit && transaction.commit();
    };
    assert.equal(await getOutcome(runBody), expected);
    assert.equal(await getOutcome((transaction) => runBody(transaction, true)), expected);
  }
  assert.equal(await getOutcome((transaction) => Promise.allSettled([transaction.getCounter(key), overdrawCounter(transaction)])), "out_of_bounds");
});
