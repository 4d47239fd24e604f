// The cases of holders that the Go client also runs. test/library/session/holder_cases_test.go describes their format.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { FencetxError, type Client, type Key, type Transaction } from "../src/index.js";
import { cluster, createClient } from "./fixture.js";

interface HolderCase {
  name: string;
  libraryRoles?: string[];
  steps: string[];
  payer: number;
  payee: number;
}

interface Holder {
  /** runAction returns the result of an action that names no new holder. */
  runAction(action: string, key: Key, delta: bigint): Promise<string>;
  beginChild(): Promise<Holder>;
  getHandle(): string;
}

/** This file runs from dist/test. */
const casesUrl = new URL("../../../../test/library/session/testdata/holder_cases.json", import.meta.url);

function createLibraryHolder(transaction: Transaction): Holder {
  const describeError = (error: unknown) => {
    assert.ok(error instanceof FencetxError, String(error));
    return error.reason === "already_committed" ? error.reason : error.code;
  };
  const actions: Record<string, (key: Key, delta: bigint) => Promise<unknown>> = {
    get: (key) => transaction.getCounter(key),
    add: (key, delta) => transaction.addToCounter(key, delta),
    tryAdd: (key, delta) => transaction.tryAddToCounter(key, delta).then((result) => result.ok || Promise.reject(result.error)),
    addUnread: (key, delta) => transaction.addToCounter(key, delta).catch(() => {}),
    commit: () => transaction.commit(),
    abort: () => transaction.abort(),
  };
  return {
    runAction: (action, key, delta) => actions[action]!(key, delta).then(() => "ok", describeError),
    beginChild: () => transaction.beginChild().then(createLibraryHolder),
    getHandle: () => transaction.handle,
  };
}

async function sendJson(method: string, fields: object): Promise<{ result: string; handle: string }> {
  const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(fields) };
  const response = await fetch(`${cluster.urls[1]}/fencetx.v1.TransactionService/${method}`, options);
  const { handle, outcome, details } = (await response.json()) as { handle: string; outcome?: string; details?: { debug?: { reason?: string } }[] };
  const isCommitted = outcome === "OUTCOME_COMMITTED" || details?.[0]?.debug?.reason === "already_committed";
  return { result: isCommitted ? "already_committed" : response.ok ? "ok" : String(response.headers.get("Fencetx-Code")), handle };
}

/** createJsonHolder returns a holder that sends keepParent with every Abort, also for a handle that it was given. */
function createJsonHolder(handle: string, keepParentKey = 0): Holder {
  return {
    async runAction(action, key, delta) {
      const add = ["Add", { key, delta: String(delta), rollbackOnFailure: action !== "tryAdd" }] as const;
      const get = ["Get", { key, rollbackOnFailure: true }] as const;
      const requests: Record<string, readonly [string, object]> = { get, add, tryAdd: add, addUnread: add, commit: ["Commit", {}], abort: ["Abort", { keepParent: true, keepParentKey }] };
      const [method, fields] = requests[action]!;
      const { result } = await sendJson(method, { handle, ...fields });
      return action === "addUnread" ? "ok" : result;
    },
    async beginChild() {
      const child = await sendJson("BeginChild", { handle, rollbackOnFailure: true, keepParentKey: keepParentKey + 1 });
      assert.equal(child.result, "ok");
      return createJsonHolder(child.handle, keepParentKey + 1);
    },
    getHandle: () => handle,
  };
}

/** Each function begins a transaction if handle is undefined, and otherwise resumes handle. */
const holderFactories = {
  typescript: async (client: Client, handle?: string) => createLibraryHolder(handle === undefined ? await client.beginTransaction() : client.resumeTransaction(handle)),
  json: async (_: Client, handle?: string) => createJsonHolder(handle ?? (await sendJson("Begin", {})).handle),
};

for (const { name, libraryRoles = [], steps, payer, payee } of JSON.parse(readFileSync(casesUrl, "utf8")) as HolderCase[]) {
  for (const [owner, service] of [["typescript", "typescript"], ["typescript", "json"], ["json", "typescript"]] as const) {
    if ((owner === "json" && libraryRoles.includes("owner")) || (service === "json" && libraryRoles.includes("service"))) {
      continue;
    }
    test(`${name}: ${owner} owner, ${service} service`, async (t) => {
      const client = createClient(t);
      const getKey = (record: string) => ({ site: "site-02", name: `${t.name}/${record}` });
      const keys = ["payer", "payee"].map(getKey);
      await client.runTransaction((transaction) => Promise.all(keys.map((key) => transaction.putCounter(key, 10n))));
      const holders = new Map([["owner", await holderFactories[owner](client)]]);
      for (const step of steps) {
        const [command = "", expected = ""] = step.split(" => ");
        const [holderName = "", action = "", argument = "", delta = "0"] = command.split(" ");
        const holder = holders.get(holderName)!;
        if (action === "begin") {
          holders.set(argument, await holder.beginChild());
        } else if (action === "delegate" || action === "share") {
          const shared = action === "share" ? holder : await holder.beginChild();
          holders.set(argument, await holderFactories[service](client, shared.getHandle()));
        } else {
          const result = await holder.runAction(action, getKey(argument), BigInt(delta));
          assert.ok(expected.split("|").includes(result), `step "${step}" has the result ${result}`);
        }
      }
      const values = await client.runTransaction((transaction) => Promise.all(keys.map((key) => transaction.getCounter(key))));
      assert.deepEqual(values, [BigInt(payer), BigInt(payee)]);
    });
  }
}
