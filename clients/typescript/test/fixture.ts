// `dev` of examples/scheduler, for the test file that imports this module.

import { after, before, type TestContext } from "node:test";

import { Client, defineProcedure, type Key } from "../src/index.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./proxy.js";

interface Resources {
  cpuCount: number;
  gpuCount: number;
}
type Pool = Resources & { site: string };

export const submitJob = defineProcedure<Resources & { id: string; sites: string[] }, Pool>("scheduler.submit_job");
export const finishJob = defineProcedure<string, void>("scheduler.finish_job");
export const getPool = defineProcedure<string, Pool>("scheduler.get_pool");

export const cluster = new Cluster();
before(() => cluster.startDev("./examples/scheduler"));
after(() => cluster.stopCluster());

export function createClient(t: TestContext, urls = cluster.urls, proxyMayRepeat?: boolean): Client {
  const client = new Client({ urls, token: "unused-token", proxyMayRepeat });
  t.after(() => client.close());
  return client;
}

export async function createProxiedClient(t: TestContext, proxyMayRepeat?: boolean): Promise<{ client: Client; proxy: FaultProxy }> {
  const proxy = new FaultProxy();
  t.after(() => proxy.stopProxy());
  return { client: createClient(t, [await proxy.startProxy(cluster.urls[0]!)], proxyMayRepeat), proxy };
}

/** createCounter returns the key of a new counter at 0, and a function that reads its committed value. */
export async function createCounter(t: TestContext): Promise<{ key: Key; readCounter: () => Promise<bigint | undefined> }> {
  const client = createClient(t);
  const key = { site: "site-02", name: `test/${t.name}` };
  await client.runTransaction((transaction) => transaction.putCounter(key, 0n));
  return { key, readCounter: () => client.runTransaction((transaction) => transaction.getCounter(key)) };
}
