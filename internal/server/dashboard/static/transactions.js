// The list of open transactions, and the tree of one with the control that aborts it.

import { abortTransaction, getTransaction, listTransactions, RefusalError } from "./api.js";
import { addLinkListener, createElement, createLink, createNote, createTable, getElement, showOutput } from "./dom.js";
import { formatDuration, formatError } from "./format.js";
import { createRecordLink, formatChange, formatSite } from "./records.js";
import { describeCoverage, refreshViews, View } from "./view.js";

/**
 * @import {Activity, Lock, TransactionResponse} from "./api.js"
 * @typedef {{path: string, activity?: Activity, locks: Lock[], children: TreeNode[]}} TreeNode
 */

const listLimit = 50;
const [listView, treeView] = [new View("transaction-list"), new View("transaction-tree")];
const [abortButton, abortOutput] = [getElement("abort", HTMLButtonElement), getElement("abort-result", HTMLOutputElement)];
const idInput = getElement("transaction-id", HTMLInputElement);

let selectedId = "";

export function initializeTransactions() {
  const filterSelect = getElement("transaction-filter", HTMLSelectElement);
  filterSelect.addEventListener("change", () => {
    const filter = filterSelect.value;
    listView.setQuery(filter === "" ? undefined : () => describeList(filter === "orphans"));
  });
  getElement("transaction-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    selectTransaction(idInput.value.trim());
  });
  addLinkListener("transaction", selectTransaction);
  abortButton.addEventListener("click", () => void confirmAbort(selectedId));
}

/** @param {boolean} orphansOnly */
async function describeList(orphansOnly) {
  const { transactions = [], coverage } = await listTransactions({ limit: listLimit, orphansOnly });
  const rows = transactions.map(({ id, state, procedure, isInteractive, principal = "–", age }) =>
    [createLink("transaction", id, id), state, procedure ?? (isInteractive ? "interactive" : "one-shot"), principal, formatDuration(age)]);
  return [rows.length > 0 ? createTable(["ID", "State", "Kind", "Client", "Age"], rows) : createNote("No transactions."), ...describeCoverage(coverage)];
}

/** @param {string} id */
function selectTransaction(id) {
  [selectedId, idInput.value, abortButton.hidden] = [id, id, true];
  showOutput(abortOutput, "");
  treeView.setQuery(async () => {
    const response = await getTransaction(id);
    if (id === selectedId) {
      abortButton.hidden = response.root === undefined;
    }
    return [...describeTransaction(id, response), ...describeCoverage(response.coverage)];
  });
  getElement("transaction-tree", HTMLElement).focus();
}

/**
 * @param {string} id
 * @param {TransactionResponse} response
 */
function describeTransaction(id, { root, activities = [], holders = [], locks = [], coverage }) {
  const holder = holders.find(({ state }) => state === "in-doubt") ?? holders[0];
  let summary = "has no reachable root. Its shards release its unprepared locks by themselves.";
  if (root) {
    const client = root.principal ? `, client ${root.principal}` : "";
    const renewal = root.renewIn ? " It keeps its locks while its client renews it." : "";
    summary = `is ${root.state}: age ${formatDuration(root.age)}, ${root.coordinator}${client}.${renewal}`;
  } else if (holder === undefined) {
    return [createNote(`Transaction ${id} has no activity and no lock${coverage?.unreachableCount ? " on the nodes that answered" : ""}.`)];
  } else if (holder.state === "in-doubt") {
    summary = `is in doubt until a majority of ${holder.coordinator} is reachable. It cannot be aborted.`;
  }
  return [createElement("p", {}, createElement("strong", {}, `Transaction ${id}`), ` ${summary}`),
    createElement("ul", { class: "tree" }, renderSubtree(buildTree(activities, locks)))];
}

/**
 * Returns the root of a tree with each activity, each lock's owner and their ancestors.
 * @param {Activity[]} activities
 * @param {Lock[]} locks
 */
function buildTree(activities, locks) {
  /** @type {Map<string, TreeNode>} */
  const nodes = new Map([["/", { path: "/", locks: [], children: [] }]]);
  /** @type {(path: string) => TreeNode} */
  const getOrCreateNode = (path) => {
    let node = nodes.get(path);
    if (node === undefined) {
      node = { path, locks: [], children: [] };
      nodes.set(path, node);
      getOrCreateNode(path.slice(0, path.lastIndexOf("/")) || "/").children.push(node);
    }
    return node;
  };
  for (const activity of activities) {
    getOrCreateNode(activity.path).activity = activity;
  }
  for (const lock of locks) {
    getOrCreateNode(lock.owner).locks.push(lock);
  }
  return getOrCreateNode("/");
}

/**
 * @param {TreeNode} node
 * @returns {HTMLElement}
 */
function renderSubtree({ path, activity, locks, children }) {
  const lockItems = locks.map((lock) => createElement("li", { class: "lock" }, `${lock.isWaiting ? "waits for" : "holds"} ${lock.mode} lock on `,
    createRecordLink(lock.key), formatSite(lock.key), " ", createElement("small", {}, formatChange(lock))));
  const sortedChildren = children.toSorted((left, right) => left.path.localeCompare(right.path, "en", { numeric: true }));
  return createElement("li", {}, createElement("code", {}, path), createElement("span", { class: "muted" }, ` ${formatActivity(activity)}`),
    createElement("ul", {}, ...lockItems, ...sortedChildren.map(renderSubtree)));
}

/** @param {Activity | undefined} activity */
function formatActivity(activity) {
  const { procedure, state = "not running", shard, node, cause } = activity ?? {};
  return [procedure, state, shard && `at ${shard}`, node && `on ${node}`, cause && `(${cause})`].filter(Boolean).join(" ");
}

/** @param {string} id */
async function confirmAbort(id) {
  if (!confirm(`Abort transaction ${id}? Its changes are discarded, and its client gets an error.`)) {
    return;
  }
  showOutput(abortOutput, "", `Aborting transaction ${id}…`);
  const { tone, text } = await requestAbort(id);
  showOutput(abortOutput, tone, text);
  refreshViews();
}

/** @param {string} id */
async function requestAbort(id) {
  const describeUnknown = (/** @type {string} */ cause) =>
    ({ tone: "warning", text: `It is unknown whether transaction ${id} was aborted: ${cause}. A repeat is safe.` });
  try {
    const { result, coverage } = await abortTransaction(id);
    switch (result) {
      case "ABORT_RESULT_ABORTED":
        return { tone: "healthy", text: `Aborted transaction ${id}.` };
      case "ABORT_RESULT_COMMIT_PROPOSED":
        return { tone: "warning", text: `Transaction ${id} has proposed its commit and can no longer be aborted.` };
      default:
        return coverage?.unreachableCount ? describeUnknown(`no answer from ${coverage.unreachableNodes?.join(", ")}`) : { tone: "", text: `Transaction ${id} is not open.` };
    }
  } catch (error) {
    return error instanceof RefusalError ? { tone: "failure", text: error.message } : describeUnknown(formatError(error));
  }
}
