import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, saveScreenshot, startCluster } from "./fixture.js";

/**
 * @import {TestContext} from "node:test"
 * @import {Browser, BrowserContextOptions, Page} from "playwright-core"
 * @import {Overview} from "../../internal/server/dashboard/static/api.js"
 */

const overviewPattern = "**/GetOverview";
const markup = `<img src=x onerror="document.title='injected'">`;

/** @type {Browser} */
let browser;
/** @type {Awaited<ReturnType<typeof startCluster>>} */
let cluster;

before(async () => {
  browser = await launchBrowser();
  cluster = await startCluster("--sites", "5", "--rtt", "10ms-40ms", "--enable-fault-injection", "--tuning", "fixed-placement=true");
});

after(async () => {
  await Promise.all([browser?.close(), cluster?.stopCluster()]);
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
  page.on("pageerror", (error) => failures.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && failures.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin !== new URL(cluster.url).origin && failures.push(request.url()));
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

test("bookings from the form appear as goodput, latency and hot records", async (t) => {
  const page = await createPage(t);
  await page.goto(cluster.url);
  await waitForText(page, "#health", "healthy");
  assert.equal(await page.locator("#sites li").count(), 5);
  await page.getByLabel("Repeat").check();
  await clickButton(page, "Book");
  await waitForText(page, "#application-forms output", "BOOKING_STATUS_COMMITTED");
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

  await page.getByLabel("Booking ID").fill("");
  await page.getByLabel("Voyage", { exact: true }).fill(markup);
  await page.getByLabel("Window", { exact: true }).fill("");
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
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot(page, "narrow");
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
