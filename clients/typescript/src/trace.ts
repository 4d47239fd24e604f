// Follows a rejection through the application's promises with V8's promise hooks, to find where it ends.
// Invariant: tracing changes no promise's result or prototype, and adds a handler only to a promise that has a reaction.

import { promiseHooks } from "node:v8";

import { observeReads } from "./reads.js";

/** PromiseNode describes a promise that was created while the hooks were enabled. */
export class PromiseNode {
  readonly promise: Promise<unknown>;
  /** The order of creation. It is 0 for the wrapper of an operation's promise, which stands for that older promise. */
  readonly sequenceNumber = isWrapperExpected ? 0 : ++nodeCount;
  /** The promise to which then or await attached this one, until that reaction runs. */
  parent: PromiseNode | undefined;
  /** If a combinator attached this promise, the combinator's result. getCombinatorName decides that. */
  combined: PromiseNode | undefined;
  /** The call stack when this promise first became the field combined of another. */
  caller: { stack?: unknown } | undefined;
  hasReaction = false;
  /** The traced function that this promise's reaction resumes. */
  suspendedConsumer: Consumer | undefined;
  /** The code that has received the rejection. It is undefined unless the promise is traced. */
  consumers: Consumer[] | undefined;
  /** The traced code that settled the promise. */
  producer: Consumer | undefined;
  /** It is known once a reaction of a traced promise has run. */
  outcome: PromiseSettledResult<unknown> | undefined;
  /** The transaction whose async body has this promise. */
  transaction: object | undefined;

  constructor(promise: Promise<unknown>) {
    this.promise = promise;
  }
}

/** Consumer is a handler, a combinator or the rest of an async function, from its first traced reaction. */
class Consumer {
  /** The result of then. That of an await or a combinator never has a reaction. */
  readonly derived: PromiseNode;
  readonly combined: PromiseNode | undefined;
  /** The promise of the last hook call. An async function's job ends with an await, or by settling the function's promise. */
  lastNode: PromiseNode | undefined;
  isSuspended = false;
  /** The promises that the current job has settled. */
  readonly settledNodes: PromiseNode[] = [];
  hasReceivedError = false;
  // The collections are weak, because an async function may loop for the life of the process.
  readonly receivedErrors = new WeakSet<object>();
  /** The promises that this code has rejected, by reason. */
  readonly rejectedNodes = new WeakMap<object, Set<PromiseNode>>();
  readonly committedTransactions = new WeakSet<object>();
  /** Code has read the error after a combinator received it. */
  isErrorRead = false;

  constructor(derived: PromiseNode) {
    this.derived = derived;
    this.combined = derived.combined;
  }
}

const primitiveReasonKey = {};
const maxEarlierRejectionCount = 4;

/** getReasonKey returns the key of reason in a weak collection. All primitive reasons share one. */
function getReasonKey(reason: unknown): object {
  return typeof reason === "object" && reason !== null ? reason : primitiveReasonKey;
}

/** The constructor of IdentityBase returns target, so a subclass adds its private fields to target. */
class IdentityBase {
  constructor(target: object) {
    return target;
  }
}

/** NodeField stores a PromiseNode in its promise. A WeakMap entry for each promise would slow garbage collection. */
class NodeField extends IdentityBase {
  readonly #node: PromiseNode;

  constructor(node: PromiseNode) {
    super(node.promise);
    this.#node = node;
  }

  static getNode(promise: object): PromiseNode | undefined {
    return #node in promise ? promise.#node : undefined;
  }
}

let hookUserCount = 0;
let stopHooks: Function | undefined;
let nodeCount = 0;
let isUntraced = false;
let isWrapperExpected = false;
/** The two newest promises without a parent in the current job. A combinator creates its result, and may then wrap each member. */
let newestNode: PromiseNode | undefined;
let previousNode: PromiseNode | undefined;
/** The current job, if it is traced. */
let currentJob: { node: PromiseNode; consumer: Consumer } | undefined;

function handleInit(promise: Promise<unknown>, parentPromise: Promise<unknown> | undefined): void {
  const node = new PromiseNode(promise);
  new NodeField(node);
  isWrapperExpected = false;
  const parent = parentPromise && NodeField.getNode(parentPromise);
  if (parentPromise === undefined) {
    previousNode = newestNode;
    newestNode = node;
  } else if (parent !== undefined) {
    parent.hasReaction = true;
    if (parent === newestNode) {
      newestNode = previousNode;
    }
    if (!isUntraced) {
      node.parent = parent;
      node.combined = findCombinedNode(parent);
    }
  }
  if (currentJob !== undefined) {
    currentJob.consumer.lastNode = node;
    currentJob.consumer.isSuspended = true;
  }
}

/** findCombinedNode follows a new reaction of member. Its conditions keep the cost of a stack trace from most awaits. */
function findCombinedNode(member: PromiseNode): PromiseNode | undefined {
  if (newestNode === undefined || newestNode.hasReaction || newestNode.sequenceNumber < member.sequenceNumber) {
    return undefined;
  }
  if (newestNode.caller === undefined) {
    Error.captureStackTrace((newestNode.caller = {}), handleInit);
  }
  return newestNode;
}

/** getCombinatorName returns the method of Promise that created node, or "new" if the executor of node called then, as a timeout wrapper does. */
function getCombinatorName(node: PromiseNode | undefined): string | undefined {
  const match = /\.then \(.*\n(?:.*\b(?:Function|Promise)\.(all|allSettled|race|any)|.*\n.*(new) Promise) \(/.exec(String(node?.caller?.stack));
  return match?.[1] ?? match?.[2];
}

function handleSettled(promise: Promise<unknown>): void {
  if (currentJob === undefined) {
    return;
  }
  const node = NodeField.getNode(promise) ?? new PromiseNode(promise);
  currentJob.consumer.settledNodes.push(node);
  if (node !== currentJob.node) {
    currentJob.consumer.lastNode = node;
    currentJob.consumer.isSuspended = false;
  }
}

function handleBefore(promise: Promise<unknown>): void {
  currentJob = newestNode = previousNode = undefined;
  const node = NodeField.getNode(promise);
  if (node === undefined) {
    return;
  }
  let consumer = node.suspendedConsumer;
  if (node.parent?.consumers !== undefined) {
    traceReaction(node.parent, (consumer ??= new Consumer(node)));
  }
  node.parent = node.combined = node.suspendedConsumer = undefined;
  currentJob = consumer && { node, consumer };
}

function handleAfter(): void {
  if (currentJob?.consumer.hasReceivedError) {
    traceEffects(currentJob.consumer);
  }
  currentJob = undefined;
}

/** traceReaction precedes a reaction of source. Its handlers run after that job, and before any job that it causes. */
function traceReaction(source: PromiseNode, consumer: Consumer): void {
  const recordRejection = (reason: unknown) => {
    source.outcome = { status: "rejected", reason };
    source.consumers?.push(consumer);
    const rejectedNodes = source.producer?.rejectedNodes;
    const reasonKey = getReasonKey(reason);
    // A primitive or a shared error object keeps its entry alive, so only the newest promises stay.
    rejectedNodes?.set(reasonKey, new Set([...(rejectedNodes.get(reasonKey) ?? [])].slice(-maxEarlierRejectionCount)).add(source));
    consumer.receivedErrors.add(reasonKey);
    consumer.hasReceivedError = true;
    traceEffects(consumer);
    traceCombinator(consumer, reason);
  };
  addUntracedHandlers(source.promise, (value) => (source.outcome = { status: "fulfilled", value }), recordRejection);
}

/** traceEffects traces the promises that the last job of consumer has settled, and the one that it awaits. */
function traceEffects(consumer: Consumer): void {
  for (const node of consumer.settledNodes.splice(0)) {
    node.consumers ??= [];
    node.producer = consumer;
  }
  if (consumer.isSuspended && consumer.lastNode !== undefined) {
    consumer.lastNode.suspendedConsumer = consumer;
    if (consumer.lastNode.parent !== undefined) {
      consumer.lastNode.parent.consumers ??= [];
    }
  }
}

function traceCombinator(consumer: Consumer, reason: unknown): void {
  const { combined, lastNode } = consumer;
  if (combined === undefined || consumer.derived.hasReaction || (lastNode ?? combined) !== combined) {
    return;
  }
  observeReads(reason, { onRead: () => (consumer.isErrorRead = true) });
  if (lastNode === undefined) {
    combined.consumers ??= [];
    if (combined.hasReaction) {
      addUntracedHandlers(
        combined.promise,
        (value) => (combined.outcome = { status: "fulfilled", value }),
        (reason) => (combined.outcome = { status: "rejected", reason }),
      );
    }
  }
}

/** addUntracedHandlers calls the inherited method then. The handlers are no consumers of promise. */
export function addUntracedHandlers(promise: Promise<unknown>, onFulfilled: ((value: unknown) => void) | undefined, onRejected: (reason: unknown) => void): void {
  isUntraced = true;
  try {
    void Promise.prototype.then.call(promise, onFulfilled, onRejected);
  } catch {
    // The constructor of a subclass has thrown, which inside a hook would end the process. The promise stays untraced.
  } finally {
    isUntraced = false;
  }
}

/** isAddingUntracedHandlers reports whether addUntracedHandlers is running. */
export function isAddingUntracedHandlers(): boolean {
  return isUntraced;
}

function releaseHooks(): void {
  if (--hookUserCount === 0) {
    stopHooks?.();
    currentJob = newestNode = previousNode = undefined;
  }
}

/** A resumed transaction need not end in this process. */
const abandonedSignals = new FinalizationRegistry(releaseHooks);

/** enableTracing enables the hooks until signal is aborted or garbage-collected. */
export function enableTracing(signal: AbortSignal): void {
  if (hookUserCount++ === 0) {
    stopHooks = promiseHooks.createHook({ init: handleInit, settled: handleSettled, before: handleBefore, after: handleAfter });
  }
  abandonedSignals.register(signal, undefined, signal);
  signal.addEventListener("abort", () => abandonedSignals.unregister(signal) && releaseHooks());
}

/** traceRejection must precede the reactions of promise. */
export function traceRejection(promise: Promise<unknown>): PromiseNode | undefined {
  const node = NodeField.getNode(promise);
  if (node !== undefined) {
    node.consumers ??= [];
  }
  return node;
}

/** expectWrapper declares that the next new promise adopts an operation's promise. */
export function expectWrapper(): void {
  isWrapperExpected = true;
}

/** recordBody declares that promise belongs to an async function whose return commits transaction. */
export function recordBody(promise: Promise<unknown>, transaction: object): void {
  const node = NodeField.getNode(promise);
  if (node !== undefined) {
    node.transaction = transaction;
  }
}

/** recordCommitCall declares that the running code commits transaction. */
export function recordCommitCall(transaction: object): void {
  currentJob?.consumer.committedTransactions.add(transaction);
}

/** RunningCode says whether a traced error was thrown into some code. Its field is final one microtask later. */
export interface RunningCode {
  readonly hasReceivedError: boolean;
}

/** getRunningCode describes its caller. */
export function getRunningCode(): RunningCode {
  return currentJob?.consumer ?? { hasReceivedError: false };
}

/** isReasonListed reports whether outcome is a result of Promise.allSettled, or an error of Promise.any, that has reason. */
function isReasonListed(outcome: PromiseSettledResult<unknown>, reason: unknown): boolean {
  if (outcome.status === "rejected") {
    return outcome.reason instanceof AggregateError && outcome.reason.errors.includes(reason);
  }
  return Array.isArray(outcome.value) && outcome.value.some((result) => result?.status === "rejected" && result.reason === reason);
}

/**
 * isRejectionDropped reports whether a combinator has discarded the error of root, and no other code may have handled it.
 * false is no evidence of a receipt, because a finally block looks like a catch block.
 * Unless isFinal, a pending Promise.allSettled counts as code that may handle it.
 */
export function isRejectionDropped(root: PromiseNode, transaction: object, isFinal: boolean): boolean {
  let isDropped = false;
  let mayBeHandled = false;
  const nodes = new Set([root]);
  for (const { outcome, consumers = [] } of nodes) {
    if (outcome?.status !== "rejected") {
      continue;
    }
    const reason: unknown = outcome.reason;
    for (const consumer of consumers) {
      const result = consumer.derived.hasReaction ? consumer.derived : consumer.lastNode;
      if (result?.transaction === transaction || consumer.committedTransactions.has(transaction)) {
        return false;
      }
      const forwardedNodes = consumer.rejectedNodes.get(getReasonKey(reason));
      forwardedNodes?.forEach((node) => nodes.add(node));
      if (result === undefined) {
        const { combined } = consumer;
        const name = getCombinatorName(combined);
        // Any other reaction without an effect is a handler of the application.
        // So may be one that an executor has attached to the operation's own promise, whose handlers Observation checks.
        mayBeHandled ||= name === undefined || (name === "new" && consumers === root.consumers) || consumer.isErrorRead;
        mayBeHandled ||= !isFinal && name === "allSettled" && combined?.outcome === undefined;
        isDropped ||= !mayBeHandled && name !== "allSettled" && combined?.outcome !== undefined && !isReasonListed(combined.outcome, reason);
      } else if (result.outcome?.status === "rejected" && !isUnrelatedError(consumer, result.outcome.reason, reason)) {
        nodes.add(result);
      } else if (result.outcome !== undefined && result === consumer.combined && isReasonListed(result.outcome, reason)) {
        mayBeHandled ||= consumer.isErrorRead;
      } else {
        mayBeHandled ||= forwardedNodes === undefined;
      }
    }
  }
  return isDropped && !mayBeHandled;
}

/** isUnrelatedError reports whether another await of consumer threw thrownError, which then is no conversion of receivedError. */
function isUnrelatedError(consumer: Consumer, thrownError: unknown, receivedError: unknown): boolean {
  return thrownError !== receivedError && consumer.receivedErrors.has(getReasonKey(thrownError)) && (thrownError as Error | undefined)?.cause !== receivedError;
}
