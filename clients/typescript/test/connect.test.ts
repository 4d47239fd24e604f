import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";

import { Client } from "../src/index.js";
import { sites } from "./cluster.js";
import { cluster } from "./fixture.js";

test("a connection that opens later than failureTimeoutMs serves a request with a longer timeout", async (t) => {
  const failureTimeoutMs = 1000;
  const { hostname, port } = new URL(cluster.urls[0]!);
  const forwarder = createServer((socket) => {
    socket.on("error", () => {});
    setTimeout(() => pipeline(socket, connect(Number(port), hostname), socket, () => {}), 2 * failureTimeoutMs);
  });
  await once(forwarder.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ urls: [`http://127.0.0.1:${(forwarder.address() as AddressInfo).port}`], failureTimeoutMs });
  t.after(() => (client.close(), void forwarder.close()));
  assert.equal((await client.describeCluster()).sites.length, sites.length);
});
