import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { request as apiRequest } from "playwright-core";
import { launchBrowser, saveScreenshot, startCluster, startDeployment } from "./fixture.js";

/**
 * @import {TestContext} from "node:test"
 * @import {APIResponse, Browser, BrowserContextOptions, Page, Route} from "playwright-core"
 * @import {Overview} from "../../internal/server/dashboard/static/api.js"
 */

const overviewPattern = "**/GetOverview";
const markup = `<img src=x onerror="document.title='injected'">`;

/** @type {Browser} */
let browser;
/** @type {Awaited<ReturnType<typeof startCluster>>} */
let cluster;
/** @type {Awaited<ReturnType<typeof startDeployment>>} */
let deployment;

before(async () => {
  deployment = await startDeployment();
  browser = await launchBrowser();
  cluster = await startCluster("--sites", "5", "--rtt", "10ms-40ms", "--enable-fault-injection", "--tuning", "fixed-placement=true");
});

after(async () => {
  await Promise.all([browser?.close(), cluster?.stopCluster(), deployment?.stopNodes()]);
});

/**
 * Returns a blank page. The test fails if the page throws, violates its policy or calls another origin.
 * @param {TestContext} t
 * @param {BrowserContextOptions} options
 */
async function createPage(t, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, ...options });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const failures = [];
  page.on("dialog", (dialog) => void dialog.accept());
  page.on("pageerror", (error) => failures.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && failures.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin !== new URL(options.baseURL ?? cluster.url).origin && failures.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(failures, []);
  });
  return page;
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(page, selector, text) {
  return page.locator(selector).filter({ hasText: text }).first().waitFor();
}

/**
 * @param {Page} page
 * @param {string} name
 */
function clickButton(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

/**
 * Submits the lock form until its result has text, because a hold lasts only one deadline.
 * @param {Page} page
 * @param {string} text
 */
async function holdUntilShown(page, text) {
  for (let attempt = 0; attempt < 20; attempt++) {
    await clickButton(page, "Hold for one deadline");
    await page.locator("#application-forms button:enabled", { hasText: "Hold" }).waitFor();
    await Promise.all([page.waitForResponse("**/GetLocks"), clickButton(page, "Look up")]);
    if (await page.locator("#lock-result", { hasText: text }).waitFor({ timeout: 1000 }).then(() => true, () => false)) {
      return;
    }
  }
  assert.fail(`the lock panel never showed ${text}`);
}

/**
 * Suspends the next request that matches pattern, and passes the later ones.
 * @param {Page} page
 * @param {string} pattern
 */
async function interceptRequest(page, pattern) {
  /** @type {((route: Route) => void)[]} */
  const receivers = [];
  /** @type {Promise<Route>} */
  const pendingRoute = new Promise((resolve) => receivers.push(resolve));
  await page.route(pattern, (route) => (receivers.length > 0 ? receivers.pop()?.(route) : route.continue()));
  return { pendingRoute };
}

/**
 * Calls send until it returns a successful response, as a client does after a retryable error.
 * @param {() => Promise<APIResponse>} send
 */
async function sendUntilAnswered(send) {
  for (const deadline = Date.now() + 120_000; ; await sleep(100)) {
    const response = await send().catch(() => undefined);
    if (response?.ok()) {
      return response.json();
    }
    assert.ok(Date.now() < deadline, `the last response is ${await response?.text()}`);
  }
}

/**
 * Presses Book until the form shows a response, and returns its text.
 * @param {Page} page
 */
async function bookUntilAnswered(page) {
  const output = page.locator("#application-forms output");
  for (let attempt = 0; attempt < 50; attempt++) {
    await clickButton(page, "Book");
    await output.filter({ hasNotText: "Sending" }).waitFor();
    if ((await output.locator("dl").count()) > 0) {
      break;
    }
  }
  return output.innerText();
}

/**
 * @param {Page} page
 * @param {string} name
 * @param {string | RegExp} expectedText
 */
async function lookUpRecord(page, name, expectedText) {
  await page.locator("#lock-name").fill(name);
  await clickButton(page, "Look up");
  await waitForText(page, "#lock-result", expectedText);
}

test("a lost response is an unknown outcome, and its repeat charges once", async (t) => {
  const page = await createPage(t);
  await page.goto(cluster.url);
  await page.getByLabel("Account", { exact: true }).fill("C7");
  const quoteUrl = new URL("/fencetx.freight.v1.FreightService/Quote", cluster.url).href;
  const readBalance = async () => {
    const quote = await sendUntilAnswered(() => page.request.post(quoteUrl, { data: { accounts: [{ site: "site-04", account: "C7" }] } }));
    return Number(quote.accounts[0].quantity);
  };
  const initialBalance = await readBalance();
  assert.match(await bookUntilAnswered(page), /status\s+committed/);
  assert.match(await bookUntilAnswered(page), /is repeat\s+yes/);

  const repeat = await interceptRequest(page, "**/Book");
  await clickButton(page, "Book");
  assert.equal(await page.locator("#application-forms output").innerText(), "Sending…");
  await (await repeat.pendingRoute).continue();
  await clickButton(page, "New request");

  const lost = await interceptRequest(page, "**/Book");
  await clickButton(page, "Book");
  const route = await lost.pendingRoute;
  await sendUntilAnswered(() => route.fetch());
  await route.abort();
  await waitForText(page, "#application-forms output", "Outcome unknown");
  assert.equal(await page.getByLabel("Booking ID").isDisabled(), true);
  await saveScreenshot(page, "unknown");

  const refused = await interceptRequest(page, "**/Book");
  await clickButton(page, "Book");
  await (await refused.pendingRoute).fulfill({ status: 429, headers: { "Fencetx-Retry-Class": "request" }, json: { message: "overloaded" } });
  await waitForText(page, "#application-forms output", "Outcome unknown (overloaded)");
  assert.match(await bookUntilAnswered(page), /status\s+committed.*is repeat\s+yes/s);
  assert.equal(await readBalance(), initialBalance - 2 * 1250);
});

test("the form refuses an amount with a thousands separator", async (t) => {
  const page = await createPage(t);
  await page.goto(cluster.url);
  await page.getByLabel("Amount").fill("1.000");
  await clickButton(page, "Book");
  assert.match(await page.locator("#application-forms output").innerText(), /Not sent: Amount/);
});

test("bookings from the form appear as goodput, latency and hot records", async (t) => {
  const page = await createPage(t);
  await page.goto(cluster.url);
  await waitForText(page, "#health", "healthy");
  assert.equal(await page.locator("#sites li").count(), 5);
  await page.getByLabel("Keep sending").check();
  await clickButton(page, "Book");
  await waitForText(page, "#application-forms output", /status.*committed/);
  await waitForText(page, "#goodput-chart", /commits [1-9]/);
  await waitForText(page, "#latency-chart", /median [1-9][\d.]* m?s/);
  assert.match((await page.locator("#goodput-chart path.accent").getAttribute("d")) ?? "", /^M[\d.]+ [\d.]+/);
  await clickButton(page, "Voyage V1");
  await waitForText(page, "#lock-result", "Voyage V1");
  await saveScreenshot(page, "healthy");
});

test("a held berth shows its holder, and a booking ID stays text", async (t) => {
  const page = await createPage(t);
  await page.goto(cluster.url);
  await page.getByLabel("Booking ID").fill(markup);
  await page.getByLabel("Window", { exact: true }).fill("480");
  await page.locator("#lock-site").selectOption("site-03");
  await page.locator("#lock-name").fill("B1");
  await holdUntilShown(page, "<img src=x");
  await waitForText(page, "#lock-result", /Berth window B1\/480.*holds.*exclusive.*interactive/);
  assert.equal(await page.locator("main img").count(), 0);
  await saveScreenshot(page, "locks");

  await clickButton(page, "New request");
  await page.getByLabel("Voyage", { exact: true }).fill(markup);
  await clickButton(page, "Book");
  await waitForText(page, "#application-forms output", "<img src=x");
  assert.equal(await page.locator("main img").count(), 0);
});

test("injected faults appear and end", async (t) => {
  const page = await createPage(t, { colorScheme: "dark" });
  await page.goto(cluster.url);
  await page.locator("#fault-site").selectOption("site-04");
  await clickButton(page, "Step clock +4 s");
  await waitForText(page, "#sites li", /site-04clock doubt/);
  await page.locator("#fault-site").selectOption("site-05");
  await clickButton(page, "Cut links");
  await waitForText(page, "#problems", "site-05-node-1 not ready");
  await waitForText(page, "#health", "degraded");
  await waitForText(page, "#active-faults", /site-04-node-1 clock offset 4s.*site-05-node-1 links cut/);
  await saveScreenshot(page, "degraded");
  await clickButton(page, "Heal links");
  await page.locator("#fault-site").selectOption("site-04");
  await clickButton(page, "Step clock −4 s");
  await page.locator("#problem-panel").waitFor({ state: "hidden" });
  await waitForText(page, "#health", "healthy");
});

test("a node that stops answering marks the data as stale until it returns", async (t) => {
  const page = await createPage(t, { viewport: { width: 390, height: 800 } });
  await page.goto(cluster.url);
  await waitForText(page, "#health", "healthy");
  await page.route(overviewPattern, (route) => route.abort());
  await waitForText(page, "#connection-error", "stale");
  await page.unroute(overviewPattern);
  await waitForText(page, "#health", "healthy");
  const hungRoute = await (await interceptRequest(page, overviewPattern)).pendingRoute;
  await waitForText(page, "#connection-error", "no answer within 3 s");
  await hungRoute.continue();
  await waitForText(page, "#health", "healthy");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot(page, "narrow");
});

test("on an authenticated node, an operator finds why a berth is locked or taken, and aborts its holder", async (t) => {
  const headers = { Authorization: `Bearer ${deployment.readToken("application")}` };
  const application = await apiRequest.newContext({ baseURL: deployment.url, ignoreHTTPSErrors: true, extraHTTPHeaders: headers });
  t.after(() => application.dispose());
  /** @type {(method: string, data: object) => Promise<APIResponse>} */
  const callFreight = (method, data) => application.post(`/fencetx.freight.v1.FreightService/${method}`, { data });
  /** @type {(id: string, window: number) => object} */
  const createBooking = (id, window) => ({ booking: { id, berths: [{ choices: [{ site: "antwerp", berth: "B1", window }] }] } });
  await sendUntilAnswered(() => callFreight("AdjustInventory", { id: "stock", changes: [{ kind: "berth", site: "antwerp", id: "B1" }] }));
  await sendUntilAnswered(() => callFreight("Book", createBooking("bk-7", 479)));
  const { holdId } = await sendUntilAnswered(() => callFreight("Hold", createBooking("night-1", 480)));
  assert.equal((await application.get("/dashboard/")).status(), 403);
  assert.equal((await application.get("/dashboard/", { headers: { Authorization: "" } })).status(), 401);

  const httpCredentials = { username: "any", password: deployment.readToken("operator") };
  const page = await createPage(t, { baseURL: deployment.url, ignoreHTTPSErrors: true, httpCredentials });
  await page.goto("/");
  await page.locator("#lock-site").selectOption("antwerp");
  await lookUpRecord(page, "B1:479", `B1/479 at antwerp is taken by booking "bk-7"`);
  await lookUpRecord(page, "B1/481", "B1/481 at antwerp is free");
  await lookUpRecord(page, "B2:480", "Berth “B2” does not exist at antwerp");
  await lookUpRecord(page, "B1 ", /B1\/480 at antwerp is locked.*"night-1"/);
  const holderLink = page.locator("#lock-result button");
  const id = await holderLink.innerText();
  await page.locator("#transaction-filter").selectOption("all");
  await waitForText(page, "#transaction-list tr", new RegExp(`${id}.*interactive.*application`));
  await holderLink.click();
  await waitForText(page, "#transaction-tree", /client application.*holds exclusive lock on Berth window B1\/480/);
  await saveScreenshot(page, "tree");
  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => [...document.querySelectorAll("html, .scrollable")].every((element) => element.scrollWidth <= element.clientWidth));
  await saveScreenshot(page, "tree-narrow");

  const lost = await interceptRequest(page, "**/AbortTransaction");
  await clickButton(page, "Abort");
  await (await lost.pendingRoute).abort();
  await waitForText(page, "#abort-result", "It is unknown whether");
  await clickButton(page, "Abort");
  await waitForText(page, "#abort-result", `Aborted transaction ${id}`);
  await waitForText(page, "#lock-result", "has no locked window");
  await waitForText(page, "#transaction-tree", "has no activity and no lock");
  assert.equal((await callFreight("CommitHold", { holdId })).ok(), false);
  assert.equal((await sendUntilAnswered(() => callFreight("Book", createBooking("night-2", 480)))).status, "BOOKING_STATUS_COMMITTED");
});

test("a refresh that reorders the hot records keeps the keyboard focus", async (t) => {
  const page = await createPage(t);
  const hotRecords = ["first", "second"].map((name) => ({ key: { site: "site-01", name } }));
  const overview = { clusterId: "test", refreshIntervalSeconds: 0.1, sites: [{ name: "site-01" }], samples: [{ unixSeconds: 0 }], hotRecords };
  await page.route(overviewPattern, (route) => route.fulfill({ json: { overview, node: "node-1" } }));
  await page.goto(cluster.url);
  await page.getByRole("button", { name: "first" }).focus();
  hotRecords.reverse();
  await waitForText(page, "#hot-records", /second.*first/);
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "first");
});

test("3,000 nodes stay navigable, and a production node has no controls", async (t) => {
  /** @type {Overview} */
  const overview = {
    clusterId: markup, orphanElimination: "hybrid", cleanupBoundSeconds: 5, refreshIntervalSeconds: 10,
    sites: Array.from({ length: 1000 }, (_, index) => ({ name: `site-${index + 1}`, nodeCount: 3, ...(index < 980 && { reachableCount: 3, readyCount: 3, commitRate: 60 }) })),
    problems: Array.from({ length: 50 }, (_, index) => ({ subject: `node-${index + 1}`, description: markup })), problemCount: 60,
    hotRecords: [{ key: { site: "site-1", name: markup }, accessRate: 12_345, contentionRate: 67 }],
    samples: Array.from({ length: 120 }, (_, index) => ({ unixSeconds: 10 * index, commitRate: 60_000 - 10 * index, latencyP50Seconds: 0.1, latencyP99Seconds: 1.2,
      orphanLockHolderCount: index === 119 ? 1_000_000 : 0, inDoubtCount: index === 119 ? 1234 : 0 })),
  };
  const page = await createPage(t);
  await page.route(overviewPattern, (route) => route.fulfill({ json: { overview, node: "node-1" } }));
  await page.goto(cluster.url);
  await waitForText(page, "#figures", /2,940of 3,000 .*Orphaned lock holders1,000,000.*In-doubt intents1,234/);
  await waitForText(page, "#problems", "and 10 more");
  assert.equal(await page.locator("#sites li").count(), 200);
  assert.match(await page.locator("#sites li").first().innerText(), /site-981\s+unreachable/);
  assert.equal(await page.locator("#controls").isVisible(), false);
  assert.equal(await page.locator("img").count(), 1);
  await saveScreenshot(page, "large");
  await page.getByLabel("Filter sites").fill("site-777");
  assert.equal(await page.locator("#sites li").count(), 1);
});

test("the policy refuses markup from a string and an inline script", async (t) => {
  const page = await browser.newPage();
  t.after(() => page.close());
  await page.goto(cluster.url);
  await assert.rejects(page.evaluate((text) => (document.body.innerHTML = text), markup), /TrustedHTML/);
  await assert.rejects(page.addScriptTag({ content: "document.title = 'injected'" }));
});
