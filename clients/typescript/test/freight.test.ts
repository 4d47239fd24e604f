// The freight service, credentials and failover, against a deployment of the fencetx binary with TLS.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";

import { BookingStatus, createFreightClient, RejectionCause } from "../src/freight.js";
import { Client, createId, freeFinished, isFencetxError, type ClientOptions } from "../src/index.js";
import { Cluster, runCommand, waitUntil } from "./cluster.js";

const cluster = new Cluster();
const initialSlotCount = 1000n;

function createClient(t: Pick<TestContext, "after">, options: Partial<ClientOptions> = {}): Client {
  const client = new Client({ urls: cluster.urls, caFile: cluster.getDeploymentPath("ca.pem"), tokenFile: cluster.getDeploymentPath("tokens/first.token"), ...options });
  t.after(() => client.close());
  return client;
}

/** createVoyage returns a client, and functions that build a booking of one slot of a new voyage and count its free slots. */
async function createVoyage(t: TestContext, voyage: string) {
  const freight = createFreightClient(createClient(t));
  const site = "site-02";
  await freight.adjustInventory({ id: voyage, changes: [{ kind: "voyage", site, id: voyage, quantity: initialSlotCount }] });
  return {
    freight,
    createRequest: (id: string, count = 1n) => ({ booking: { id, slots: [{ site, voyage, count }] } }),
    getFreeSlotCount: async () => (await freight.quote({ voyages: [{ site, voyage }] })).voyages[0]?.quantity,
  };
}

before(() => cluster.startDeployment("./cmd/fencetx", ["first", "second"]));
after(() => cluster.stopCluster());

test("bookings are listed, and free windows are found", async (t) => {
  const { freight, createRequest } = await createVoyage(t, "listed");
  const berth = { site: "site-02", berth: "listed" };
  await freight.adjustInventory({ id: "listed-berth", changes: [{ kind: "berth", site: berth.site, id: berth.berth }] });
  await freight.book({ booking: { ...createRequest("listed-1").booking, berths: [{ choices: [{ ...berth, window: 1n }] }] } });
  const { bookings } = await freight.listBookings({ site: "site-02", voyage: "listed" });
  assert.deepEqual(bookings.map(({ booking, status }) => [booking?.id, status]), [["listed-1", BookingStatus.COMMITTED]]);
  assert.deepEqual((await freight.findFreeWindows({ ...berth, endWindow: 3n })).windows, [0n, 2n]);
  await assert.rejects(createClient(t).readIndex({ index: "freight.by_voyage", term: "" }), { code: "permission_denied" });
});

test("a quote keeps the inherited fields of its request", async (t) => {
  const { freight } = await createVoyage(t, "inherited");
  const { voyages } = await freight.quote(Object.create({ voyages: [{ site: "site-02", voyage: "inherited" }] }));
  assert.equal(voyages[0]?.quantity, initialSlotCount);
});

test("a reservation is amended and confirmed, or expires", async (t) => {
  const { freight, createRequest, getFreeSlotCount } = await createVoyage(t, "checkout");
  assert.equal((await freight.reserve({ ...createRequest("checkout-1"), timeoutMs: 900_000 })).status, BookingStatus.RESERVED);
  const booking = { ...createRequest("checkout-1", 3n).booking, metadata: { reference: "PO-7" } };
  assert.equal((await freight.amend({ amendmentId: "checkout-a", booking })).revision, 1n);
  const { rejection } = await freight.amend({ amendmentId: "checkout-b", ...createRequest("checkout-1", initialSlotCount + 1n) });
  assert.equal(rejection?.cause, RejectionCause.SOLD_OUT);
  assert.equal((await freight.confirm({ bookingId: booking.id })).status, BookingStatus.COMMITTED);
  assert.deepEqual((await freight.getBooking({ bookingId: booking.id })).booking?.metadata, booking.metadata);

  await freight.reserve({ ...createRequest("checkout-2"), timeoutMs: 1 });
  await waitUntil(async () => (await getFreeSlotCount()) === initialSlotCount - 3n);
  assert.equal((await freight.confirm({ bookingId: "checkout-2" })).status, BookingStatus.EXPIRED);
});

test("the change feed has a booking and then its cancel", async (t) => {
  const { freight, createRequest } = await createVoyage(t, "feed");
  const results = [await freight.book(createRequest("feed-1")), await freight.cancel({ bookingId: "feed-1" })];
  const statuses: BookingStatus[] = [];
  for (let cursor = "", hasMore = true; hasMore; ) {
    const page = await freight.readChanges({ cursor, limit: 1 });
    statuses.push(...page.changes.filter(({ bookingId }) => bookingId === "feed-1").map(({ status }) => status));
    ({ cursor, hasMore } = page);
  }
  assert.deepEqual(statuses, results.map(({ status }) => status));
  await assert.rejects(freight.readChanges({ cursor: "feed-1" }), { code: "invalid_argument", reason: "cursor_invalid" });
});

test("a request from plain JavaScript loses no field", async (t) => {
  const { freight, createRequest, getFreeSlotCount } = await createVoyage(t, "plain");
  const payment = { site: "site-01", account: "C1", amount: 1n };
  for (const [fields, message] of [
    [{ payments: payment }, /booking.payments is an unknown field/],
    [{ metadata: new Map([["a", "b"]]) }, /metadata is not a plain object/],
    [{ payment: [payment] }, /payment is an array/],
    [{ payment: { ...payment, amount: undefined } }, /payment.amount is missing/],
    [{ payment: { ...payment, amount: "" } }, /payment.amount has/],
    [{ berths: [{ choices: [{ site: "site-02", berth: "B1" }] }] }, /window is missing/],
  ] as [object, RegExp][]) {
    await assert.rejects(freight.book({ booking: { ...createRequest("plain").booking, ...fields } }), { code: "invalid_argument", message });
  }
  assert.equal(await getFreeSlotCount(), initialSlotCount);
});

test("the example of the manual runs with credentials from the environment", async (t) => {
  await createVoyage(t, "V1");
  const env = { ...process.env, FENCETX_CA_FILE: cluster.getDeploymentPath("ca.pem"), FENCETX_TOKEN_FILE: cluster.getDeploymentPath("tokens/first.token"), FORCE_COLOR: "0" };
  const { stdout } = await runCommand(process.execPath, [fileURLToPath(new URL("example.js", import.meta.url)), ...cluster.urls], { env });
  assert.equal(stdout, "COMMITTED\n8n\n");
});

test("bookings commit, are rejected and are cancelled", async (t) => {
  const { freight, createRequest, getFreeSlotCount } = await createVoyage(t, "bookings");
  assert.equal((await freight.book(createRequest("bk-1"))).status, BookingStatus.COMMITTED);
  assert.equal((await freight.book(createRequest("bk-2", initialSlotCount))).status, BookingStatus.REJECTED);
  await assert.rejects(freight.book(createRequest("bk-1", 2n)), { code: "invalid_argument", reason: "id_reused" });
  await assert.rejects(freight.getBooking({ bookingId: "bk-2" }), { code: "not_found", reason: "booking_not_found" });
  assert.equal(await getFreeSlotCount(), initialSlotCount - 1n);
  await freight.cancel({ bookingId: "bk-1" });
  assert.equal(await getFreeSlotCount(), initialSlotCount);
});

test("a hold commits, and the commit of an aborted hold is not retried", async (t) => {
  const { freight, createRequest, getFreeSlotCount } = await createVoyage(t, "holds");
  const { holdId } = await freight.hold(createRequest("hold-1"));
  assert.deepEqual((await freight.keepAlive({ holdIds: [holdId] })).ended, []);
  await freight.commitHold({ holdId });
  const abortedHold = { holdId: (await freight.hold(createRequest("hold-2"))).holdId };
  await freight.abortHold(abortedHold);
  await assert.rejects(freight.commitHold(abortedHold, { timeoutMs: 1_000_000 }), { code: "aborted" });
  assert.equal(await getFreeSlotCount(), initialSlotCount - 1n);
});

test("wrong credentials fail without a retry", async (t) => {
  await assert.rejects(createClient(t, { token: "wrong-token" }).describeCluster(), { code: "unauthenticated" });
  await assert.rejects(createClient(t, { caFile: undefined }).describeCluster(), { code: "unauthenticated", message: /certificate/ });
  assert.throws(() => createClient(t, { tokenFile: cluster.getDeploymentPath("absent") }), { code: "invalid_argument", message: /ENOENT/ });
  assert.throws(() => createClient(t, { token: "two tokens" }), { code: "invalid_argument" });
});

test("an archived booking is stored, and its ID expires", async (t) => {
  const { freight, createRequest, getFreeSlotCount } = await createVoyage(t, "archived");
  // The epoch is years before that of any other test's ID.
  const request = createRequest(`0150${createId().slice(4)}`);
  await freight.book(request);
  const operator = createClient(t, { tokenFile: cluster.getDeploymentPath("tokens/operator.token") });
  const retention = { rule: "freight-bookings", olderThanMs: 86_400_500, parameters: JSON.stringify({ departedVoyages: [{ site: "site-02", id: "archived" }] }) };
  const stored: string[] = [];
  const storeDocuments = async (documents: string[]) => void stored.push(...documents);
  await assert.rejects(freeFinished(operator, retention), { code: "invalid_argument" });
  await assert.rejects(freeFinished(createClient(t), { ...retention, storeDocuments }), { code: "permission_denied" });
  const earlyClock = t.mock.method(Date, "now", () => 0);
  await assert.rejects(freeFinished(operator, { ...retention, storeDocuments }), { message: /in the future by the clock of this client/ });
  earlyClock.mock.restore();
  await freeFinished(operator, { ...retention, storeDocuments });
  assert.equal(stored.filter((document) => JSON.parse(document).booking.id === request.booking.id).length, 1);
  await assert.rejects(freight.book(request), { code: "invalid_argument", reason: "id_expired" });
  assert.equal(await getFreeSlotCount(), initialSlotCount - 1n);
});

test("a handle works only with the token that began its transaction", async (t) => {
  const transaction = await createClient(t).beginTransaction();
  const result = await transaction.tryChild((child) => child.putCounter({ site: "site-02", name: "v/V1" }, 1n));
  assert.ok(!result.ok && isFencetxError(result.error, "permission_denied"));
  const otherClient = createClient(t, { tokenFile: cluster.getDeploymentPath("tokens/second.token") });
  await assert.rejects(otherClient.resumeTransaction(transaction.handle).putCounter({ name: "example/counter" }, 1n), { code: "aborted", reason: "unknown_handle" });
  await assert.rejects(otherClient.resumeTransaction(transaction.handle).addToCounter({ name: "example/counter" }, 1n), { code: "aborted" });
  assert.equal(await transaction.getCounter({ name: "example/counter" }), undefined);
  await transaction.commit();
});

for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
  test(`each booking commits once while the preferred node receives ${signal}`, async (t) => {
    const { freight, createRequest, getFreeSlotCount } = await createVoyage(t, signal);
    const node = cluster.processes[0]!;
    const bookings = Array.from({ length: 40 }, (_, index) => freight.book(createRequest(`${signal}-${index}`)));
    await Promise.race(bookings);
    node.kill(signal);
    bookings.push(freight.book(createRequest(`${signal}-last`)));
    for (const { status } of await Promise.all(bookings)) {
      assert.equal(status, BookingStatus.COMMITTED);
    }
    assert.equal(await getFreeSlotCount(), initialSlotCount - BigInt(bookings.length));
    if (signal === "SIGSTOP") {
      node.kill("SIGCONT");
      const credentialFlags = ["--ca-file", cluster.getDeploymentPath("ca.pem"), "--token-file", cluster.getDeploymentPath("tokens/operator.token")];
      await waitUntil(() => cluster.runBinary("status", "--check", "--url", cluster.urls[0]!, ...credentialFlags));
    }
  });
}
