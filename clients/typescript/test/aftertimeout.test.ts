import assert from "node:assert/strict";
import { test } from "node:test";

import { Channel } from "../src/channel.js";
import { Outcome } from "../src/gen/fencetx/v1/transaction_pb.js";
import { Client, defineProcedure, FencetxError, type Transaction } from "../src/index.js";

const reserveStock = defineProcedure<string, void>("example.reserve");
const timeoutError = Object.assign(new Error("the operation timed out"), { name: "TimeoutError" });

/** Each case loses the result of a call in tryChild, after it has aborted the call's signal with reason, if that is defined. */
const cases = [
  { name: "a timeout", reason: timeoutError, isNested: false, expected: true },
  { name: "a timeout in a nested runChild", reason: timeoutError, isNested: true, expected: true },
  { name: "a lost connection", reason: undefined, isNested: false, expected: true },
  { name: "a cancellation", reason: new Error("the user has left"), isNested: false, expected: false },
];

for (const { name, reason, isNested, expected } of cases) {
  test(`the abort of a child after ${name} has afterTimeout ${expected}`, async (t) => {
    const controller = new AbortController();
    const aborts: [string, boolean][] = [];
    let childCount = 0;
    t.mock.method(Channel.prototype, "sendRequest", async (method: { localName: string }, request: { handle: string; afterTimeout: boolean }) => {
      switch (method.localName) {
        case "beginChild":
          return { message: { handle: `child-${++childCount}` } };
        case "abort":
          aborts.push([request.handle, request.afterTimeout]);
          return { message: { outcome: Outcome.ABORTED } };
        default:
          if (reason !== undefined) {
            controller.abort(reason);
          }
          throw new FencetxError("outcome_unknown", "the response was lost");
      }
    });
    const client = new Client({ urls: ["http://127.0.0.1:7400"] });
    t.after(() => client.close());
    const callProcedure = (child: Transaction) => child.callProcedure(reserveStock, "stock", { signal: controller.signal });
    const result = await client.resumeTransaction("parent").tryChild((child) => (isNested ? child.runChild(callProcedure) : callProcedure(child)));
    assert.equal(result.ok, false);
    assert.deepEqual(aborts, [["child-1", expected]]);
  });
}

/** Each body loses the response of the given method for a subtransaction inside that of tryChild. */
const endings = [
  { lostMethod: "commit", body: async (child: Transaction) => void (await (await child.beginChild()).commit({ maxAttempts: 1 })) },
  { lostMethod: "abort", body: async (child: Transaction) => (await child.beginChild()).abort() },
];

for (const { lostMethod, body } of endings) {
  test(`the abort of a child after the lost ${lostMethod} of its own child has afterTimeout`, async (t) => {
    const afterTimeouts: boolean[] = [];
    let childCount = 0;
    t.mock.method(Channel.prototype, "sendRequest", async (method: { localName: string }, request: { handle: string; afterTimeout: boolean }) => {
      if (method.localName === "beginChild") {
        return { message: { handle: `child-${++childCount}` } };
      }
      if (method.localName === lostMethod && request.handle === "child-2") {
        throw new FencetxError("outcome_unknown", "the response was lost");
      }
      afterTimeouts.push(request.afterTimeout);
      return { message: { outcome: Outcome.ABORTED } };
    });
    const client = new Client({ urls: ["http://127.0.0.1:7400"] });
    t.after(() => client.close());
    assert.equal((await client.resumeTransaction("parent").tryChild(body)).ok, false);
    assert.deepEqual(afterTimeouts, [true]);
  });
}

test("a refused repeat of a commit with an unknown outcome names the refusal", async (t) => {
  const errors = [new FencetxError("outcome_unknown", "no response"), new FencetxError("invalid_argument", "a child is unfinished")];
  t.mock.method(Channel.prototype, "sendRequest", async (method: { localName: string }) => {
    if (method.localName === "commit") {
      throw errors.shift();
    }
    return { message: { handle: "child" } };
  });
  const client = new Client({ urls: ["http://127.0.0.1:7400"] });
  t.after(() => client.close());
  const transaction = client.resumeTransaction("root");
  await assert.rejects(transaction.commit({ maxAttempts: 1 }), { code: "outcome_unknown" });
  await assert.rejects(transaction.commit({ maxAttempts: 1 }), { code: "outcome_unknown", message: /a child is unfinished.*abort/ });
});
