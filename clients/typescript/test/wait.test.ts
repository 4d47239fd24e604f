import assert from "node:assert/strict";
import { test } from "node:test";

import { Channel } from "../src/channel.js";
import { createFreightClient } from "../src/freight.js";
import { Client } from "../src/index.js";

test("the default timeout of a feed request starts after its wait", async (t) => {
  const timeouts: number[] = [];
  t.mock.method(Channel.prototype, "sendRequest", async (_method: unknown, _request: unknown, attempt: { timeoutMs: number }) => {
    timeouts.push(attempt.timeoutMs);
    return { message: {} };
  });
  const client = new Client({ urls: ["http://127.0.0.1:7400"] });
  t.after(() => client.close());
  await client.readFeed([], { waitMs: 60_000 });
  await createFreightClient(client).readChanges({ waitMs: 60_000 });
  await client.readFeed([], { waitMs: 60_000, timeoutMs: 5000 });
  assert.deepEqual(timeouts.map((timeoutMs) => timeoutMs > 61_000), [true, true, false]);
});
