// Polls the node that served the page, while the page is visible.

import { getApplication, getOverview } from "./api.js";
import { initializeControls, renderActiveFaults } from "./controls.js";
import { getElement } from "./dom.js";
import { formatError } from "./format.js";
import { renderOverview } from "./overview.js";
import { initializeRecords, renderHotRecords } from "./records.js";
import { initializeTransactions } from "./transactions.js";
import { refreshViews } from "./view.js";

/** @import {Overview, OverviewResponse} from "./api.js" */

// It exceeds the 2 s for which a node waits on a silent peer.
const staleTimeoutMs = 3000;

/** @type {Overview | undefined} */
let latestOverview;

/** @param {OverviewResponse} response */
async function initializePage({ overview, hasControls, hasFaultInjection = false, isReadOnly = false }) {
  const { recordKinds = [], forms = [] } = await getApplication();
  const siteNames = overview.sites.map((site) => site.name);
  initializeRecords(siteNames, recordKinds);
  initializeTransactions();
  if (isReadOnly) {
    getElement("abort", HTMLButtonElement).remove();
  }
  if (hasControls) {
    initializeControls(siteNames, forms, hasFaultInjection);
  }
}

/**
 * @param {string} text
 * @param {string} tone
 * @param {string} errorText
 */
function showHealth(text, tone, errorText) {
  const [badge, banner] = [getElement("health", HTMLElement), getElement("connection-error", HTMLElement)];
  [badge.textContent, badge.className, document.title] = [text, `badge ${tone}`, `fencetx: ${text}`];
  [banner.textContent, banner.hidden] = [errorText, errorText === ""];
  document.querySelector("main")?.classList.toggle("stale", errorText !== "");
}

function redrawOverview() {
  if (latestOverview) {
    renderOverview(latestOverview);
  }
}

/** @param {string} cause */
function showStale(cause) {
  showHealth("unknown", "failure", `This node gave no overview (${cause}), so the data below is stale. Every node serves this page.`);
}

async function refreshPage() {
  const staleTimer = setTimeout(() => showStale(`no answer within ${staleTimeoutMs / 1000} s`), staleTimeoutMs);
  refreshViews();
  try {
    const response = await getOverview();
    if (latestOverview === undefined) {
      await initializePage(response);
    }
    latestOverview = response.overview;
    redrawOverview();
    renderActiveFaults(latestOverview);
    renderHotRecords(latestOverview.hotRecords ?? []);
    getElement("cluster", HTMLElement).textContent = `${latestOverview.clusterId}, as ${response.node} sees it`;
    showHealth(latestOverview.isHealthy ? "healthy" : "degraded", latestOverview.isHealthy ? "healthy" : "warning", "");
  } catch (error) {
    showStale(formatError(error));
  } finally {
    clearTimeout(staleTimer);
  }
}

getElement("site-filter", HTMLInputElement).addEventListener("input", redrawOverview);
window.addEventListener("resize", redrawOverview);
for (;;) {
  if (!document.hidden) {
    await refreshPage();
  }
  await new Promise((resolve) => setTimeout(resolve, 1000 * (latestOverview?.refreshIntervalSeconds ?? 1)));
}
