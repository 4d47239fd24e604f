// The node's HTTP/JSON API. The types follow proto/fencetx/admin/v1/inspect.proto, whose JSON form omits
// zero values and writes a duration as seconds with the suffix "s".

/**
 * @typedef {{site?: string, name?: string, isSystem?: boolean, affinity?: string}} RecordKey
 * @typedef {{key: RecordKey, accessRate?: number, contentionRate?: number}} HotRecord
 * @typedef {{name: string, nodeCount?: number, reachableCount?: number, readyCount?: number, clockDoubtCount?: number,
 *   leaderlessGroupCount?: number, clockSkewSeconds?: number, commitRate?: number, lockHolderCount?: number, inDoubtCount?: number}} Site
 * @typedef {{unixSeconds: number, commitRate?: number, snapshotRate?: number, abortRate?: number, cleanupRate?: number,
 *   latencyP50Seconds?: number, latencyP99Seconds?: number, openCount?: number, orphanActivityCount?: number,
 *   orphanLockHolderCount?: number, inDoubtCount?: number}} Sample
 * @typedef {{clusterId: string, orphanElimination: string, cleanupBoundSeconds: number, refreshIntervalSeconds: number,
 *   isHealthy?: boolean, sites: Site[], problems?: {subject: string, description: string}[], problemCount?: number,
 *   applicationVersions?: {version: string, nodeCount: number, nodes: string[]}[],
 *   shardLoads?: {group: string, shardLeader: string, callRate?: number, busyCores?: number, storedBytes?: string}[],
 *   balancingOperations?: {description: string, reason: string, state: string, age: string}[],
 *   hotRecords?: HotRecord[], samples: Sample[]}} Overview
 * @typedef {{overview: Overview, node: string, hasControls?: boolean, hasFaultInjection?: boolean, isReadOnly?: boolean}} OverviewResponse
 * @typedef {{transactionId: string, coordinator: string, shard: string, state: string, isInteractive?: boolean, age: string, releaseIn?: string}} Holder
 * @typedef {{holder: Holder, owner: string, key: RecordKey, mode: string, value?: string, delta?: string, isWaiting?: boolean,
 *   timeoutIn?: string}} Lock
 * @typedef {{key: RecordKey, value: string, holderCount?: number, waiterCount?: number, locks?: Lock[]}} LockedRecord
 * @typedef {{isTruncated?: boolean, unreachableCount?: number, unreachableNodes?: string[]}} Coverage
 * @typedef {{records?: LockedRecord[], shards?: string[], leaderlessShards?: string[], coverage?: Coverage,
 *   committedValue?: string}} LocksResponse
 * @typedef {{id: string, state: string, isInteractive?: boolean, procedure?: string, principal?: string, coordinator: string,
 *   node?: string, age: string, renewIn?: string, shardCount?: number}} Transaction
 * @typedef {{path: string, procedure?: string, state: string, node?: string, shard?: string, cause?: string}} Activity
 * @typedef {{root?: Transaction, activities?: Activity[], holders?: Holder[], locks?: Lock[], coverage?: Coverage}} TransactionResponse
 */

/**
 * What the application says about itself; docs/reference/monitoring.md describes the fields.
 * @typedef {{label: string, example?: string, prefix?: string, suffix?: string, isPrefix?: boolean, isGlobal?: boolean,
 *   pattern?: string, replacement?: string, parent?: {label: string, prefix: string}, present?: string, absent?: string}} RecordKind
 * @typedef {{name: string, label: string, kind?: "site" | "serial", value?: string}} Field
 * @typedef {{title: string, fields: Field[], request: unknown, actions: {label: string, path: string}[],
 *   valueLabels?: Record<string, string>}} Form
 * @typedef {{recordKinds?: RecordKind[], forms?: Form[]}} Application
 */

// It exceeds the longest gather, of 3,000 silent nodes.
const requestTimeoutMs = 20_000;

/** An error response which proves that the request had no effect. */
export class RefusalError extends Error {}

/**
 * Returns a URL without the credentials that the page's own may have, which fetch refuses.
 * @param {string} path
 */
function resolvePath(path) {
  return new URL(path, location.origin);
}

/**
 * Calls a Connect method. After any error other than a RefusalError, the request may have taken effect.
 * @param {string} path
 * @param {unknown} request
 * @returns {Promise<unknown>}
 */
export async function callMethod(path, request) {
  const response = await fetch(resolvePath(path), {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  const body = isJson ? await response.json() : { message: await response.text() };
  if (response.ok) {
    return body;
  }
  const retryClass = response.headers.get("Fencetx-Retry-Class");
  const isRefusal = retryClass === null ? body.code === "invalid_argument" : retryClass !== "after_outcome_query";
  throw new (isRefusal ? RefusalError : Error)(body.message || `HTTP status ${response.status}`);
}

const adminPath = "/fencetx.admin.v1.AdminService/";

export async function getOverview() {
  return /** @type {OverviewResponse} */ (await callMethod(`${adminPath}GetOverview`, {}));
}

/** @param {{key: RecordKey, isPrefix?: boolean}} request */
export async function getLocks(request) {
  return /** @type {LocksResponse} */ (await callMethod(`${adminPath}GetLocks`, request));
}

/** @param {{limit: number, orphansOnly: boolean}} request */
export async function listTransactions(request) {
  return /** @type {{transactions?: Transaction[], coverage?: Coverage}} */ (await callMethod(`${adminPath}ListTransactions`, request));
}

/** @param {string} id */
export async function getTransaction(id) {
  return /** @type {TransactionResponse} */ (await callMethod(`${adminPath}GetTransaction`, { id }));
}

/** @param {string} id */
export async function abortTransaction(id) {
  return /** @type {{result: string, coverage?: Coverage}} */ (await callMethod(`${adminPath}AbortTransaction`, { id }));
}

/**
 * @param {string} site
 * @param {object} fault
 */
export async function injectSiteFault(site, fault) {
  await callMethod(`${adminPath}InjectSiteFault`, { site, ...fault });
}

/** @returns {Promise<Application>} */
export async function getApplication() {
  const response = await fetch(resolvePath("/application/dashboard.json"), { signal: AbortSignal.timeout(requestTimeoutMs) });
  return response.ok && response.headers.get("Content-Type")?.startsWith("application/json") ? response.json() : {};
}
