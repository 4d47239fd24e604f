// The panels of hot records and of locks.

import { getLocks } from "./api.js";
import { addLinkListener, createElement, createLink, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { describeCoverage, View } from "./view.js";

/** @import {HotRecord, Lock, LockedRecord, RecordKey, RecordKind} from "./api.js" */

/** @type {RecordKind[]} */
const builtInKinds = [{ label: "Exact name" }, { label: "Name prefix", isPrefix: true }];
const absentValue = "absent";
const lockView = new View("lock-result");

/** @type {RecordKind[]} */
let applicationKinds = [];

/**
 * @param {string[]} siteNames
 * @param {RecordKind[]} recordKinds
 */
export function initializeRecords(siteNames, recordKinds) {
  applicationKinds = recordKinds;
  const kinds = [...recordKinds, ...builtInKinds];
  const [siteSelect, kindSelect] = [getElement("lock-site", HTMLSelectElement), getElement("lock-kind", HTMLSelectElement)];
  const nameInput = getElement("lock-name", HTMLInputElement);
  siteSelect.append(...siteNames.map((name) => new Option(name, name)), new Option("(global)", ""));
  kindSelect.append(...kinds.map((kind) => new Option(kind.label)));
  const getKind = () => /** @type {RecordKind} */ (kinds[kindSelect.selectedIndex]);
  const showKind = () => {
    nameInput.placeholder = getKind().example ?? "";
    siteSelect.disabled = getKind().isGlobal ?? false;
  };
  showKind();
  kindSelect.addEventListener("change", showKind);
  getElement("lock-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    const kind = getKind();
    const site = kind.isGlobal ? "" : siteSelect.value;
    const text = builtInKinds.includes(kind) ? nameInput.value : nameInput.value.trim().normalize();
    lockView.setQuery(() => lookUpName(kind, site, text));
  });
  addLinkListener("record", (key) => {
    lockView.setQuery(() => describeLocks(JSON.parse(key)));
    getElement("lock-result", HTMLElement).scrollIntoView({ block: "nearest" });
  });
}

/** @param {RecordKey} key */
function findKind({ site = "", name = "", isSystem = false }) {
  return applicationKinds.find(({ prefix, isPrefix, isGlobal = false }) =>
    prefix && name.startsWith(prefix) && !isPrefix && !isSystem && isGlobal === (site === ""));
}

/**
 * Names a record in the application's terms, if it has any for it.
 * @param {RecordKey} key
 */
function formatRecordName(key) {
  const [kind, name] = [findKind(key), key.name ?? ""];
  return kind?.prefix ? `${kind.label} ${name.slice(kind.prefix.length)}` : name;
}

/** @param {RecordKey} key */
export function formatSite({ site }) {
  return site ? ` at ${site}` : "";
}

/** @param {RecordKey} key */
export function createRecordLink(key) {
  return createLink("record", JSON.stringify(key), formatRecordName(key));
}

/** @param {HotRecord[]} records */
export function renderHotRecords(records) {
  const rows = records.map(({ key, accessRate = 0, contentionRate = 0 }) =>
    [createRecordLink(key), key.site ?? "(global)", formatNumber(accessRate), formatNumber(contentionRate)]);
  updateChildren(getElement("hot-records", HTMLElement),
    [rows.length > 0 ? createTable(["Record", "Site", "Accesses/s", "Contended/s"], rows) : createNote("No record is accessed often or contended.")]);
}

/**
 * @param {RecordKind} kind
 * @param {string} site
 * @param {string} text
 * @returns {Promise<Node[]>}
 */
async function lookUpName(kind, site, text) {
  const { prefix = "", suffix = "", pattern = "^(.+)$", replacement = "$1", parent } = kind;
  if (text === "" && kind.isPrefix) {
    return describeLocks({ site, name: prefix }, `No record that starts with “${prefix}” is locked.`);
  }
  const expression = new RegExp(pattern, "s");
  const parentName = expression.exec(text)?.[1];
  if (parentName === undefined) {
    throw new Error(`“${text}” is not a valid name${kind.example ? `; expected a form such as ${kind.example}` : ""}.`);
  }
  if (parent && (await getLocks({ key: { site, name: parent.prefix + parentName } })).committedValue === absentValue) {
    const narrowerKind = applicationKinds.find((other) => other.prefix === prefix && other.pattern && new RegExp(other.pattern).test(text));
    if (kind.isPrefix && narrowerKind && !narrowerKind.isPrefix) {
      return lookUpName(narrowerKind, site, text);
    }
    throw new Error(`${parent.label} “${parentName}” does not exist${formatSite({ site })}.`);
  }
  const key = { site, name: prefix + text.replace(expression, replacement) + suffix };
  const absence = kind.absent ? `${kind.label} ${text}${formatSite(key)} ${kind.absent}.` : `No record that starts with “${key.name}” is locked.`;
  return describeLocks(key, kind.isPrefix ? absence : undefined);
}

/**
 * @param {RecordKey} key
 * @param {string} [prefixAbsence] Makes key a prefix, and is shown if no record with it is locked.
 */
async function describeLocks(key, prefixAbsence) {
  const { records = [], leaderlessShards = [], coverage, committedValue } = await getLocks({ key, isPrefix: prefixAbsence !== undefined });
  const nodes = records.flatMap(describeRecord);
  if (leaderlessShards.length > 0) {
    nodes.push(createElement("p", { class: "verdict failure" }, `Incomplete: no leader of ${leaderlessShards.slice(0, 10).join(", ")} answered.`));
  } else if (records.length === 0) {
    const verdict = prefixAbsence ?? `${formatRecordName(key)}${formatSite(key)} ${describeValue(key, committedValue)}. It is not locked.`;
    nodes.push(createElement("p", { class: "verdict" }, verdict));
  }
  // A follower that did not answer has no locks to show.
  return [...nodes, ...describeCoverage({ isTruncated: coverage?.isTruncated })];
}

/**
 * @param {RecordKey} key
 * @param {string | undefined} value
 */
function describeValue(key, value) {
  const { present = "has the committed value $value", absent = "does not exist" } = findKind(key) ?? {};
  if (value === undefined) {
    return "has a value that its shard cannot read now";
  }
  return value === absentValue ? absent : present.replace("$value", () => value);
}

/** @param {LockedRecord} record */
function describeRecord({ key, value, holderCount = 0, waiterCount = 0, locks = [] }) {
  return [
    createElement("p", {}, createElement("strong", {}, `${formatRecordName(key)}${formatSite(key)} is locked`),
      `: ${formatNumber(holderCount)} holding, ${formatNumber(waiterCount)} waiting. As committed, it ${describeValue(key, value)}.`),
    createTable(["Role", "Transaction", "Mode", "Change", "State", "Age", "Ends"], locks.map(describeLock)),
  ];
}

/** @param {Lock} lock */
export function formatChange({ value, delta }) {
  const isBinary = /\\x[0-9a-f]{2}/.test(value ?? "");
  return [value && `set to ${isBinary ? "binary data" : value}`, delta && `add ${delta}`].filter(Boolean).join(", ");
}

/** @param {Lock} lock */
function describeLock(lock) {
  const { holder, mode, isWaiting, timeoutIn } = lock;
  let end = "with its outcome";
  if (timeoutIn) {
    end = `timeout in ${formatDuration(timeoutIn)}`;
  } else if (holder.releaseIn && holder.state === "unprepared") {
    end = `in ${formatDuration(holder.releaseIn)} unless extended`;
  }
  return [isWaiting ? "waits" : "holds", createLink("transaction", holder.transactionId, holder.transactionId), mode, formatChange(lock),
    `${holder.isInteractive ? "interactive" : "one-shot"}, ${holder.state}`, formatDuration(holder.age), end];
}
