// Requests that end while their streams still have data to send.

import assert from "node:assert/strict";
import type { ClientHttp2Stream } from "node:http2";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { SessionManager } from "../src/session.js";
import { runCommand, waitUntil } from "./cluster.js";
import { createClient } from "./fixture.js";

for (const cause of ["signal", "close"]) {
  test(`requests end by ${cause} in the continuation of another request's reset`, async () => {
    // The fault is a native loop, which only the memory limit of a separate process ends.
    const program = fileURLToPath(new URL("reset.js", import.meta.url));
    const { stdout } = await runCommand("bash", ["-c", 'ulimit -c 0 -d 1000000; exec "$@"', "bash", process.execPath, program, cause]);
    assert.equal(stdout.trim(), "outcome_unknown,outcome_unknown,outcome_unknown");
  });
}

test("a signal frees the stream of a request that a node has answered without reading it", async (t) => {
  const request = t.mock.method(SessionManager.prototype, "request");
  const client = createClient(t);
  const oversizedValue = new Uint8Array(9_000_000);
  for (let index = 0; index < 5; index++) {
    const run = client.runTransaction((transaction) =>
      Promise.all(["a", "b", "c"].map((name) => transaction.putBytes({ name }, oversizedValue, { signal: transaction.signal }))),
    );
    await assert.rejects(run, { code: "invalid_argument" });
  }
  const streams = await Promise.all(request.mock.calls.map(({ result }) => result as Promise<ClientHttp2Stream>));
  assert.ok(streams.length >= 15);
  await waitUntil(async () => assert.equal(streams.filter((stream) => !stream.destroyed).length, 0));
});
