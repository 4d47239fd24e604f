// Renders the panels that show one Overview.

import { renderChart } from "./chart.js";
import { createElement, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { formatCompactNumber, formatCount, formatDuration, formatNumber, formatSeconds } from "./format.js";

/**
 * @import {Overview, Site} from "./api.js"
 * @import {Chart} from "./chart.js"
 */

const maxRenderedSites = 200;

/** @type {Record<string, Chart>} */
const charts = {
  "goodput-chart": {
    minimumTop: 10, formatValue: formatNumber, formatTick: formatCompactNumber,
    series: [
      { label: "commits", tone: "accent", getValue: (sample) => sample.commitRate },
      { label: "snapshots", tone: "secondary", getValue: (sample) => sample.snapshotRate },
      { label: "aborts", tone: "failure", isClipped: true, getValue: (sample) => sample.abortRate },
    ],
  },
  "latency-chart": {
    minimumTop: 0.01, formatValue: formatSeconds, formatTick: formatSeconds,
    series: [
      { label: "median", tone: "accent", getValue: (sample) => sample.latencyP50Seconds },
      { label: "99th percentile", tone: "warning", getValue: (sample) => sample.latencyP99Seconds },
    ],
  },
  "orphan-chart": {
    minimumTop: 10, formatValue: formatNumber, formatTick: formatCompactNumber,
    series: [
      { label: "released/s", tone: "secondary", getValue: (sample) => sample.cleanupRate },
      { label: "lock holders", tone: "warning", getValue: (sample) => sample.orphanLockHolderCount ?? 0 },
      { label: "in doubt", tone: "failure", getValue: (sample) => sample.inDoubtCount ?? 0 },
    ],
  },
};

/** @param {Overview} overview */
export function renderOverview(overview) {
  renderFigures(overview);
  renderProblems(overview);
  renderSites(overview.sites);
  renderVersions(overview);
  renderBalancing(overview);
  getElement("cleanup-bound", HTMLElement).textContent = `${overview.orphanElimination}, bound ${formatSeconds(overview.cleanupBoundSeconds)}`;
  for (const [id, chart] of Object.entries(charts)) {
    renderChart(getElement(id, HTMLElement), chart, overview);
  }
}

/**
 * @param {Site[]} sites
 * @param {"nodeCount" | "readyCount" | "clockDoubtCount"} field
 */
function sumSites(sites, field) {
  return sites.reduce((sum, site) => sum + (site[field] ?? 0), 0);
}

/** @param {Overview} overview */
function renderFigures({ sites, samples }) {
  const latest = samples.at(-1);
  const [nodeCount, readyCount, doubtCount] = [sumSites(sites, "nodeCount"), sumSites(sites, "readyCount"), sumSites(sites, "clockDoubtCount")];
  const [orphanCount, activityCount, inDoubtCount] = [latest?.orphanLockHolderCount ?? 0, latest?.orphanActivityCount ?? 0, latest?.inDoubtCount ?? 0];
  const maxSkew = Math.max(...sites.map((site) => Math.abs(site.clockSkewSeconds ?? 0)));
  const figures = [
    { label: "Nodes ready", value: formatNumber(readyCount), detail: `of ${formatNumber(nodeCount)} at ${formatCount(sites.length, "site")}`, tone: readyCount < nodeCount ? "failure" : "" },
    { label: "Commits per second", value: formatNumber(latest?.commitRate), detail: `${formatCount(latest?.openCount ?? 0, "transaction")} open` },
    { label: "Median latency", value: formatSeconds(latest?.latencyP50Seconds), detail: `99th percentile ${formatSeconds(latest?.latencyP99Seconds)}` },
    { label: "Orphaned lock holders", value: formatNumber(orphanCount), detail: `orphan activities: ${formatNumber(activityCount)}`, tone: orphanCount + activityCount > 0 ? "warning" : "" },
    { label: "In-doubt intents", value: formatNumber(inDoubtCount), detail: "await their coordinator", tone: inDoubtCount > 0 ? "failure" : "" },
    { label: "Nodes in clock doubt", value: formatNumber(doubtCount), detail: `largest skew ${formatSeconds(maxSkew)}`, tone: doubtCount > 0 ? "warning" : "" },
  ];
  updateChildren(getElement("figures", HTMLElement), figures.map(({ label, value, detail, tone = "" }) =>
    createElement("div", { class: `panel ${tone}` }, createElement("h2", {}, label), createElement("strong", {}, value), createElement("small", {}, detail))));
}

/** @param {Overview} overview */
function renderProblems({ problems = [], problemCount = 0 }) {
  const items = problems.map(({ subject, description }) => createElement("li", {}, createElement("strong", {}, subject), ` ${description}`));
  if (problemCount > problems.length) {
    items.push(createElement("li", { class: "muted" }, `and ${formatNumber(problemCount - problems.length)} more; the status command lists all`));
  }
  getElement("problem-count", HTMLElement).textContent = formatNumber(problemCount);
  getElement("problem-panel", HTMLElement).hidden = items.length === 0;
  updateChildren(getElement("problems", HTMLElement), items);
}

/** @param {Overview} overview */
function renderVersions({ applicationVersions = [] }) {
  getElement("version-panel", HTMLElement).hidden = applicationVersions.length === 0;
  updateChildren(getElement("versions", HTMLElement), applicationVersions.map(({ version, nodeCount, nodes }) =>
    createElement("li", {}, createElement("strong", {}, version), ` on ${formatCount(nodeCount, "node")}: ${nodes.join(", ")}${nodeCount > nodes.length ? ", …" : ""}`)));
}

/** @param {Overview} overview */
function renderBalancing({ shardLoads = [], balancingOperations = [] }) {
  const shardRows = shardLoads.map(({ group, shardLeader, callRate = 0, busyCores = 0, storedBytes = "0" }) =>
    [group, shardLeader, formatNumber(callRate), `${Math.round(100 * busyCores)}%`, `${formatNumber(Number(storedBytes) / 2 ** 20)} MiB`]);
  updateChildren(getElement("shard-loads", HTMLElement),
    [shardRows.length > 0 ? createTable(["Shard", "Leader", "Calls/s", "Core use", "Stored"], shardRows) : createNote("No shard has been measured yet.")]);
  const operationRows = balancingOperations.map(({ description, reason, state, age }) => [description, reason, state, formatDuration(age)]);
  updateChildren(getElement("balancing-operations", HTMLElement),
    [operationRows.length > 0 ? createTable(["Operation", "Reason", "State", "Age"], operationRows) : createNote("No shard was split and no replica moved.")]);
}

/**
 * Returns the site's most severe condition.
 * @param {Site} site
 */
function getSiteState({ nodeCount = 0, reachableCount = 0, readyCount = 0, leaderlessGroupCount = 0, inDoubtCount = 0, clockDoubtCount = 0, clockSkewSeconds = 0 }) {
  const conditions = [
    { isMet: reachableCount === 0 && nodeCount > 0, tone: "failure", text: "unreachable" },
    { isMet: leaderlessGroupCount > 0, tone: "failure", text: formatCount(leaderlessGroupCount, "leaderless group") },
    { isMet: nodeCount === 0, tone: "healthy", text: "removed, served by other sites" },
    { isMet: readyCount === 0, tone: "failure", text: "not ready" },
    { isMet: readyCount < nodeCount, tone: "warning", text: `${readyCount} of ${nodeCount} nodes ready` },
    { isMet: inDoubtCount > 0, tone: "warning", text: `${formatNumber(inDoubtCount)} in doubt` },
    { isMet: clockDoubtCount > 0, tone: "warning", text: `clock doubt, ${formatSeconds(clockSkewSeconds)}` },
  ];
  return conditions.find((condition) => condition.isMet) ?? { tone: "healthy", text: "healthy" };
}

/** @param {Site[]} sites */
function renderSites(sites) {
  const filter = getElement("site-filter", HTMLInputElement).value.trim().toLowerCase();
  const severities = ["failure", "warning", "healthy"];
  const matches = sites.filter((site) => site.name.toLowerCase().includes(filter)).map((site) => ({ site, state: getSiteState(site) }));
  const shown = matches.sort((left, right) => severities.indexOf(left.state.tone) - severities.indexOf(right.state.tone)).slice(0, maxRenderedSites);
  getElement("site-count", HTMLElement).textContent = shown.length < sites.length ? `${shown.length} of ${formatNumber(sites.length)}, unhealthy first` : "";
  updateChildren(getElement("sites", HTMLElement), shown.map(({ site, state }) =>
    createElement("li", { class: state.tone }, createElement("strong", {}, site.name), createElement("span", { class: "state" }, state.text),
      createElement("span", { class: "muted" }, site.reachableCount ? `${formatNumber(site.commitRate ?? 0)}/s, ${formatCount(site.lockHolderCount ?? 0, "holder")}` : "unknown"))));
}
