// A copy of a hold that arrives after the client's repeat has been answered.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { fromBinary } from "@bufbuild/protobuf";

import { BookingStatus, createFreightClient, FreightService, HoldRequestSchema } from "../src/freight.js";
import { Client } from "../src/index.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./proxy.js";

const cluster = new Cluster();
before(() => cluster.startDev("./cmd/fencetx"));
after(() => cluster.stopCluster());

test("a late copy of a hold neither holds nor rejects its booking", async (t) => {
  const proxy = new FaultProxy();
  const client = new Client({ urls: [await proxy.startProxy(cluster.urls[0]!)], proxyMayRepeat: false });
  t.after(() => [client.close(), proxy.stopProxy()]);
  const freight = createFreightClient(client);
  const createRequest = (id: string) => ({ booking: { id, slots: [{ site: "site-02", voyage: "late", count: 1n }] } });
  await freight.adjustInventory({ id: "late", changes: [{ kind: "voyage", site: "site-02", id: "late", quantity: 1n }] });
  proxy.dropCounts.set("Hold", 1);
  const { holdId } = await freight.hold(createRequest("late-1"));
  await freight.abortHold({ holdId });
  const sendLateCopy = () => client.createServiceClient(FreightService).hold(fromBinary(HoldRequestSchema, proxy.getBodies("Hold")[0]!));
  await assert.rejects(sendLateCopy(), { code: "invalid_argument" });
  assert.equal((await freight.book(createRequest("late-2"))).status, BookingStatus.COMMITTED);
  await assert.rejects(sendLateCopy(), { code: "invalid_argument" });
  await freight.cancel({ bookingId: "late-2" });
  assert.equal((await freight.book(createRequest("late-1"))).status, BookingStatus.COMMITTED);
});

test("a caller's own attempt orders its repeat of a hold", async (t) => {
  const proxy = new FaultProxy();
  const client = new Client({ urls: [await proxy.startProxy(cluster.urls[0]!)], proxyMayRepeat: false });
  t.after(() => [client.close(), proxy.stopProxy()]);
  const freight = createFreightClient(client);
  const booking = { id: "own-1", slots: [{ site: "site-02", voyage: "own", count: 1n }] };
  const runId = new Uint8Array(16).fill(7);
  await freight.adjustInventory({ id: "own", changes: [{ kind: "voyage", site: "site-02", id: "own", quantity: 1n }] });
  proxy.dropCounts.set("Hold", 1);
  await assert.rejects(freight.hold({ booking, attempt: { runId, unknownCount: 0 } }), { code: "outcome_unknown" });
  const { holdId } = await freight.hold({ booking, attempt: { runId, unknownCount: 1 } });
  await freight.abortHold({ holdId });
  await assert.rejects(freight.hold(fromBinary(HoldRequestSchema, proxy.getBodies("Hold")[0]!)), { code: "invalid_argument" });
});
