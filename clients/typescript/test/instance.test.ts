// A client that outlives its cluster.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/index.js";
import { Cluster } from "./cluster.js";

test("a client stays with a restarted cluster, and refuses a rebuilt one", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stopCluster());
  await cluster.startDeployment("./cmd/fencetx", ["first"]);
  const createClient = () => {
    const client = new Client({ urls: cluster.urls, caFile: cluster.getDeploymentPath("ca.pem"), tokenFile: cluster.getDeploymentPath("tokens/first.token") });
    t.after(() => client.close());
    return client;
  };
  const commitTransaction = (client: Client) => client.runTransaction(async () => {}, { idempotent: true, timeoutMs: 120_000 });
  const client = createClient();
  await commitTransaction(client);
  await cluster.restartDeployment("kept");
  await commitTransaction(client);
  await cluster.restartDeployment("deleted");
  await commitTransaction(createClient());
  await assert.rejects(commitTransaction(client), { code: "unauthenticated", reason: "cluster_replaced" });
});
