// Invariant: a transaction sends no commit after a failure that no try method has contained. The failure of a child
// passes to its ancestors, up to the nearest child of tryChild, and the client aborts the last of them.

import { setImmediate as waitForNextTask } from "node:timers/promises";
import { inspect } from "node:util";

import type { Channel } from "./channel.js";
import { FencetxError, hasAbortedOutcome } from "./errors.js";
import { Outcome, TransactionService } from "./gen/fencetx/v1/transaction_pb.js";
import { Operation } from "./operation.js";
import { newAlreadyCommittedError } from "./renewer.js";
import { convertLostResponse, isUndecidedOnHandle, runWithRetries, waitForStart } from "./retry.js";
import type { RetryOptions, RetryPolicy } from "./retry.js";
import { watchSignal } from "./signal.js";

/**
 * State is what the client knows about a transaction's outcome:
 *
 * - "open" accepts operations.
 * - "draining" is a commit that waits for the pending operations.
 * - "committing" has sent a commit, which is pending or has an unknown outcome.
 * - "committed_by_other" has learned of another holder's commit from a renewal, without its timestamp.
 * - "committed" and "aborted" are confirmed by the coordinator.
 * - "unrenewed" sends no commit because its renewals have ended, although none of its work has failed.
 * - "rollback_only" sends no first commit, and its abort is not confirmed.
 */
type State =
  | { name: "open" | "draining" | "committed_by_other" }
  | { name: "committing"; unknownError?: FencetxError }
  | { name: "committed"; timestamp: bigint }
  | { name: "unrenewed" | "rollback_only" | "aborted"; error: FencetxError };

/** Origin says how a transaction began. A failure of a contained child leaves its parent open. */
export type Origin = { kind: "begun" | "resumed" } | { kind: "child" | "contained_child"; parent: Lifecycle; keepParentKey: bigint };

const { method } = TransactionService;
const commitTimeoutMs = 10_000;
const abortTimeoutMs = 1000;
const abortPolicy: RetryPolicy = { effect: "idempotent", isFinal: hasAbortedOutcome };
const commitPolicy: RetryPolicy = { ...abortPolicy, isUndecided: isUndecidedOnHandle };

/** Lifecycle decides whether a transaction or subtransaction may commit, and sends its commit or abort. */
export class Lifecycle {
  readonly handle: string;
  /** Another process may have the handle, and so may commit it. */
  isShared: boolean;
  /** The handle of an empty subtransaction that blocks every other holder's commit. Only this holder's commit ends it. */
  barrierHandle: Promise<string> | undefined;
  readonly #channel: Channel;
  readonly #parent: Lifecycle | undefined;
  readonly #failsParent: boolean;
  /** Only the client that began a child has this key, so the abort of any other holder fails the parent. */
  readonly #keepParentKey: bigint | undefined;
  readonly #controller = new AbortController();
  readonly #pendingOperations = new Set<Operation<unknown>>();
  #state: State = { name: "open" };
  /** No code has chosen the abort, so it must not discard a required operation. */
  #isAbortAfterTimeout = false;
  #pendingCommit: Promise<bigint> | undefined;
  #pendingAbort: Promise<FencetxError | undefined> | undefined;

  constructor(channel: Channel, handle: string, origin: Origin) {
    this.#channel = channel;
    this.handle = handle;
    this.isShared = origin.kind === "resumed";
    this.#failsParent = origin.kind === "child";
    if ("parent" in origin) {
      const { signal } = origin.parent;
      this.#parent = origin.parent;
      this.#keepParentKey = origin.keepParentKey;
      const endWatch = watchSignal(signal, () => this.#preventCommit(signal.reason));
      watchSignal(this.signal, endWatch);
    }
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  /** Reports a failure that the coordinator may not know, so that a new holder of the handle could commit. */
  get needsAbort(): boolean {
    return this.#state.name === "rollback_only" && (this.#getFailedParent()?.needsAbort ?? true);
  }

  /** runOperation makes commit wait for run. If run throws, the transaction becomes rollback-only. */
  runOperation<Result>(run: () => Promise<Result>): Promise<Result> {
    const { name } = this.#state;
    if (name === "committing" || name === "committed") {
      // No commit may be left to report the error, so an unhandled one stays an unhandled rejection.
      return this.#rejectLateOperation();
    }
    const start = name === "open" ? run() : Promise.reject(this.signal.reason ?? newLateOperationError());
    const result = start.catch((error: unknown) => this.#rejectOperation(error));
    const operation: Operation<Result> = new Operation(result, () => void this.#pendingOperations.delete(operation));
    this.#pendingOperations.add(operation);
    return operation;
  }

  /** #rejectLateOperation follows the commit request, whose writes may be only a part of the application's work. */
  async #rejectLateOperation(): Promise<never> {
    const error = this.#state.name === "committed" ? newAlreadyCommittedError() : newLateOperationError();
    throw (await this.#failHeir()) ?? error;
  }

  /** #failHeir fails the open ancestor that inherits the writes. It returns an error if that is not confirmed. */
  async #failHeir(): Promise<FencetxError | undefined> {
    const { name } = this.#state;
    if (name !== "committing" && name !== "committed") {
      this.recordFailure(newLateOperationError());
      return this.#confirmAbort();
    }
    if (this.#parent !== undefined) {
      return this.#parent.#failHeir();
    }
    // A refused commit leaves this transaction open.
    await this.#pendingCommit?.catch(() => {});
    const state = this.#state;
    if (state.name === "committed" && state.timestamp !== 0n) {
      // Promise.race and similar code drop the rejection.
      const problem = "an operation began after its transaction had committed, so only a part of the work may have taken effect";
      process.emitWarning(`${problem}; await each helper before the commit`, { code: "FENCETX_LATE_OPERATION" });
      return undefined;
    }
    return state.name === "committing" || state.name === "committed" ? this.#reportLateOperation() : this.#failHeir();
  }

  /** #reportLateOperation sends a request for which the coordinator fails the open ancestor of a committed handle. */
  async #reportLateOperation(): Promise<FencetxError | undefined> {
    try {
      await runWithRetries(abortPolicy, { timeoutMs: abortTimeoutMs }, (attempt) =>
        this.#channel.sendRequest(method.beginChild, { handle: this.handle, rollbackOnFailure: true }, attempt),
      );
      // The commit has not arrived, and the new subtransaction blocks it.
      return await this.#requestAbort(false);
    } catch (thrown) {
      const error = thrown as FencetxError;
      return hasAbortedOutcome(error) || error.code === "invalid_argument" ? undefined : newUnconfirmedAbortError(error);
    }
  }

  async #rejectOperation(error: unknown): Promise<never> {
    const isConsequence = error === this.signal.reason;
    this.recordFailure(error);
    await this.#confirmAbort();
    if (isConsequence) {
      // The first error must reach a Promise.all before those that it has caused.
      await waitForNextTask();
    }
    throw error;
  }

  /** recordFailure makes the transaction rollback-only, and starts its abort. */
  recordFailure(error: unknown): void {
    if (this.#state.name === "unrenewed") {
      this.#state = { name: "rollback_only", error: this.#state.error };
    }
    if (this.#hasFailed()) {
      return;
    }
    if (this.#failsParent) {
      this.#parent?.recordFailure(error);
    }
    this.#preventCommit(newRollbackOnlyError(error));
    void this.#confirmAbort();
  }

  /** recordLostResult is recordFailure for the unknown outcome of a request with signal. It returns the definite error. */
  recordLostResult(error: FencetxError, signal: AbortSignal | undefined): FencetxError {
    if (!signal?.aborted || signal.reason?.name === "TimeoutError") {
      this.#markAbortAfterTimeout();
    }
    const failure = convertLostResponse(error, signal);
    this.recordFailure(failure);
    return failure;
  }

  #markAbortAfterTimeout(): void {
    if (this.#hasFailed()) {
      return;
    }
    this.#isAbortAfterTimeout = true;
    if (this.#failsParent && this.#parent !== undefined) {
      this.#parent.#markAbortAfterTimeout();
    }
  }

  /** recordTopLevelAbort follows the coordinator's answer that the whole transaction has aborted. */
  recordTopLevelAbort(error: FencetxError): void {
    this.#recordAbort(error);
    for (let ancestor = this.#parent; ancestor !== undefined; ancestor = ancestor.#parent) {
      ancestor.recordFailure(error);
    }
  }

  /** recordRenewalFailure follows the end of the transaction, or of its renewals. */
  recordRenewalFailure(cause: FencetxError): void {
    const isCommitted = cause.reason === "already_committed";
    if (this.#state.name === "open" && this.#pendingOperations.size === 0) {
      this.#state = isCommitted ? { name: "committed_by_other" } : { name: "unrenewed", error: cause };
      this.#controller.abort(cause);
    } else if (!isCommitted) {
      this.#preventCommit(cause);
    }
  }

  /** runBody commits if body returns, and aborts if body or the commit throws. */
  async runBody<Result>(body: () => Promise<Result>, signal?: AbortSignal): Promise<Result> {
    try {
      const result = await body();
      await this.commit({ signal });
      return result;
    } catch (cause) {
      this.recordFailure(cause);
      const abortError = await this.#confirmAbort();
      if (abortError === undefined) {
        throw cause;
      }
      const message = `the body or its commit has failed, and so has the abort: ${abortError.message}`;
      throw new FencetxError("outcome_unknown", message, { cause });
    }
  }

  /** commit implements Transaction.commit. */
  commit(options: RetryOptions): Promise<bigint> {
    this.#pendingCommit ??= this.#runCommit(options).finally(() => (this.#pendingCommit = undefined));
    return this.#pendingCommit;
  }

  async #runCommit(options: RetryOptions): Promise<bigint> {
    if (this.#state.name === "open" || this.#state.name === "committed_by_other") {
      await this.#drainOperations();
      await this.#commitBarrier(options);
    }
    const state = this.#state;
    if (state.name === "committed") {
      return state.timestamp;
    }
    if ("error" in state) {
      throw (await this.#confirmAbort()) ?? state.error;
    }
    const unknownError = state.name === "committing" ? state.unknownError : undefined;
    this.#state = { name: "committing", unknownError };
    try {
      const timestamp = await this.#sendCommit(this.handle, options);
      this.#channel.observeTimestamp(timestamp);
      this.#state = { name: "committed", timestamp };
      this.#controller.abort(newAlreadyCommittedError());
      return timestamp;
    } catch (error) {
      throw await this.#recordCommitError(error as FencetxError, unknownError, options.signal);
    }
  }

  async #drainOperations(): Promise<void> {
    this.#state = { name: "draining" };
    const operations = [...this.#pendingOperations];
    await Promise.all(operations.map((operation) => operation.end));
    // Code that has awaited an earlier operation may be about to start another, which must prevent the commit.
    await waitForNextTask();
    if (operations.some((operation) => operation.hasContinuation)) {
      const problem = "the commit began while other code awaited an operation, and that code may have more work";
      this.recordFailure(new FencetxError("invalid_argument", `${problem}; await each helper before the commit`));
    }
  }

  /** #commitBarrier throws only a refusal that leaves the transaction open. */
  async #commitBarrier(options: RetryOptions): Promise<void> {
    const barrier = this.barrierHandle?.catch(() => undefined);
    if (barrier === undefined || this.#hasFailed()) {
      return;
    }
    try {
      const remaining = await waitForStart(barrier, resolveCommitOptions(options), "the holder's subtransaction");
      const handle = await barrier;
      if (handle !== undefined && !this.#hasFailed()) {
        await this.#sendCommit(handle, remaining);
        this.barrierHandle = undefined;
      }
    } catch (thrown) {
      const error = thrown as FencetxError;
      if (hasAbortedOutcome(error)) {
        this.recordFailure(error);
      } else if (error.code === "outcome_unknown") {
        this.recordLostResult(error, options.signal);
      } else if (!this.#hasFailed()) {
        this.#state = { name: "open" };
        throw error;
      }
    }
  }

  async #sendCommit(handle: string, options: RetryOptions): Promise<bigint> {
    const { message } = await runWithRetries(commitPolicy, resolveCommitOptions(options), (attempt) =>
      this.#channel.sendRequest(method.commit, { handle }, attempt),
    );
    return message.timestamp;
  }

  /** #recordCommitError returns the error for the caller. unknownError is that of an earlier commit. */
  async #recordCommitError(error: FencetxError, unknownError?: FencetxError, signal?: AbortSignal): Promise<FencetxError> {
    if (hasAbortedOutcome(error)) {
      this.#controller.abort(convertCommitFailure(error));
      this.#recordAbort(error);
      if (this.#failsParent) {
        this.#parent?.recordFailure(error);
      }
      return error;
    }
    if ("error" in this.#state) {
      return this.#state.error;
    }
    if (error.code !== "outcome_unknown") {
      if (unknownError !== undefined) {
        const message = `${unknownError.message}; its repeat was refused: ${error.message}; abort decides the outcome`;
        return new FencetxError("outcome_unknown", message, { reason: unknownError.reason, cause: error });
      }
      this.#state = this.signal.aborted ? { name: "rollback_only", error: this.signal.reason } : { name: "open" };
      return error;
    }
    if (this.#parent === undefined) {
      this.#state = { name: "committing", unknownError: error };
      this.#controller.abort(error);
      return error;
    }
    // The parent no longer knows its content, and only its abort makes the failure definite.
    const failure = this.#parent.recordLostResult(error, signal);
    this.#state = { name: "rollback_only", error: failure };
    return (await this.#confirmAbort()) ?? failure;
  }

  /** abort implements Transaction.abort. */
  async abort(): Promise<void> {
    const keepParent = this.#parent !== undefined && !this.#hasFailed();
    this.#preventCommit(new FencetxError("aborted", "Transaction.abort was called"));
    let error = await (this.#getFailedParent() ? this.#confirmAbort() : this.#requestAbort(keepParent));
    if (error !== undefined && error.reason !== "already_committed" && this.#parent !== undefined) {
      const failure = this.#parent.recordLostResult(error, undefined);
      error = (await this.#confirmAbort()) ?? failure;
    }
    if (error !== undefined) {
      throw error;
    }
  }

  /** #confirmAbort follows a failure, and returns an error unless the writes of this transaction can never commit. */
  async #confirmAbort(): Promise<FencetxError | undefined> {
    if (this.#getFailedParent() === undefined) {
      const error = await this.#requestAbort(false);
      if (error === undefined) {
        return undefined;
      }
      if (this.#parent === undefined) {
        const mayCommit = this.isShared || this.#state.name === "committing";
        return error.reason === "already_committed" ? error : mayCommit ? newUnconfirmedAbortError(error) : undefined;
      }
      this.#parent.recordFailure(convertLostResponse(error, undefined));
    }
    const parentError = await this.#parent!.#confirmAbort();
    return parentError?.reason === "already_committed" ? newUnconfirmedAbortError(parentError) : parentError;
  }

  /** #requestAbort returns an error unless the coordinator confirms the abort. Concurrent calls share a request. */
  async #requestAbort(keepParent: boolean): Promise<FencetxError | undefined> {
    switch (this.#state.name) {
      case "aborted":
        return undefined;
      case "committed":
        return newAlreadyCommittedError();
      default:
        this.#pendingAbort ??= this.#sendAbort(keepParent).finally(() => (this.#pendingAbort = undefined));
        return this.#pendingAbort;
    }
  }

  async #sendAbort(keepParent: boolean): Promise<FencetxError | undefined> {
    const request = { handle: this.handle, keepParent, keepParentKey: this.#keepParentKey, afterTimeout: this.#isAbortAfterTimeout };
    try {
      const { message } = await runWithRetries(abortPolicy, { timeoutMs: abortTimeoutMs }, (attempt) =>
        this.#channel.sendRequest(method.abort, request, attempt),
      );
      if (message.outcome === Outcome.COMMITTED) {
        return newAlreadyCommittedError();
      }
      if (message.outcome !== Outcome.ABORTED) {
        return new FencetxError("outcome_unknown", `the abort has the outcome ${Outcome[message.outcome]}`);
      }
    } catch (error) {
      if (!hasAbortedOutcome(error as FencetxError)) {
        return error as FencetxError;
      }
    }
    this.#recordAbort(this.signal.reason);
    return undefined;
  }

  #recordAbort(cause: FencetxError): void {
    // The abort resolves an unknown outcome of this transaction's own commit.
    const isResolved = this.#state.name === "committing" && cause.code === "outcome_unknown";
    const error = isResolved ? convertLostResponse(cause, undefined) : cause;
    this.#state = { name: "aborted", error: "error" in this.#state ? this.#state.error : error };
    this.#controller.abort(error);
  }

  /** #preventCommit ends the operations. It takes effect after a pending commit only if that is refused. */
  #preventCommit(error: FencetxError): void {
    if (["open", "draining", "committed_by_other"].includes(this.#state.name)) {
      this.#state = { name: "rollback_only", error };
    }
    this.#controller.abort(error);
  }

  #hasFailed(): boolean {
    return "error" in this.#state;
  }

  /** #getFailedParent returns the parent if its abort also covers this child. */
  #getFailedParent(): Lifecycle | undefined {
    return this.#parent !== undefined && this.#parent.#hasFailed() ? this.#parent : undefined;
  }
}

function resolveCommitOptions({ maxAttempts, signal, timeoutMs = commitTimeoutMs }: RetryOptions): RetryOptions {
  return { maxAttempts, signal, timeoutMs };
}

/** newRollbackOnlyError keeps the code and the reason of cause, which decide whether the transaction is retried. */
function newRollbackOnlyError(cause: unknown): FencetxError {
  const description = cause instanceof Error ? cause.message : inspect(cause);
  const advice = "use tryChild, tryAddToCounter or tryCallProcedure to continue after a failure";
  const message = `${description}; this failure made the transaction rollback-only: ${advice}`;
  if (cause instanceof FencetxError) {
    return new FencetxError(cause.code, message, { reason: cause.reason, retryAfterMs: cause.retryAfterMs, cause });
  }
  return new FencetxError("invalid_argument", message, { reason: "rollback_only", cause });
}

/** convertCommitFailure returns the error of later operations. The code of cause may describe another holder's record. */
function convertCommitFailure(cause: FencetxError): FencetxError {
  const message = `the transaction has aborted, because its commit failed with ${cause.code}: ${cause.message}`;
  return cause.code === "aborted" || cause.code === "expired" ? cause : new FencetxError("aborted", message, { cause });
}

function newLateOperationError(): FencetxError {
  return new FencetxError("invalid_argument", "the operation began after the commit of its transaction; await it first");
}

function newUnconfirmedAbortError(cause: FencetxError): FencetxError {
  const message = `no abort is confirmed, so a holder of the handle may commit it: ${cause.message}`;
  return new FencetxError("outcome_unknown", message, { cause });
}
