// Invariant: a transaction whose content is no longer known, because the result of an operation or of
// a child's commit or abort was lost, never sends a commit. That makes the lost result a definite failure.
// Once its handle is shared, only an abort that the coordinator has confirmed does.
// A transaction commits without a failed operation only if the application's code received that error.

import { randomBytes } from "node:crypto";
import { setImmediate as waitForNextTask } from "node:timers/promises";
import { types } from "node:util";

import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import type { Channel } from "./channel.js";
import type { Attempt } from "./endpoint.js";
import { convertUnknownHandle, FencetxError, hasAbortedOutcome, isFencetxError, isTransientRefusal } from "./errors.js";
import type { Topic } from "./feed.js";
import { Outcome, TransactionService, type ReadRangeResponse, type Value } from "./gen/fencetx/v1/transaction_pb.js";
import { CommitGuard } from "./guard.js";
import { Observation, ObservedPromise, type ErrorState } from "./operation.js";
import { KeyOrder } from "./order.js";
import { decodeOutput, type Procedure } from "./procedure.js";
import { copyRange, type Range } from "./query.js";
import { newAlreadyCommittedError, type Renewer } from "./renewer.js";
import { checkOptionNames, convertLostResponse, runWithRetries, type RetryOptions, type RetryPolicy } from "./retry.js";
import { enableTracing, getRunningCode, recordBody, recordCommitCall, type RunningCode } from "./trace.js";
import { checkPresent, copyRequest } from "./validation.js";

/** Key names a record. A record without a site is global. */
export interface Key {
  site?: string;
  name: string;
  /** The records of a site that share an affinity are on one shard. It is part of the record's identity. */
  affinity?: string;
}

/** LockOptions apply to an operation on a record. */
export interface LockOptions extends RetryOptions {
  /** Fails with "conflict" instead of waiting for another transaction. */
  noWait?: boolean;
}

/** ReadOptions apply to getBytes and getCounter. */
export interface ReadOptions extends LockOptions {
  /** Takes an exclusive lock instead of a shared one. */
  forUpdate?: boolean;
}

/** AddOptions bound the result of addToCounter. */
export interface AddOptions extends LockOptions {
  /** The default is 0. */
  floor?: bigint;
  ceiling?: bigint;
}

/** CallOptions apply to callProcedure. */
export interface CallOptions extends RetryOptions {
  /** The procedure runs at the shard that owns this key. The default is the coordinator. */
  at?: Key;
  /** Limits the call. The loss of the called node then fails only this call. It needs at. */
  callTimeoutMs?: number;
  /** Lets the call outlast one deadline. */
  longRunning?: boolean;
}

/** Alternative is one call of callFirst. */
export interface Alternative<Input> extends Pick<CallOptions, "at" | "callTimeoutMs" | "longRunning"> {
  input: Input;
}

const { method } = TransactionService;
/** The options of each method, apart from RetryOptions. */
const optionNames: Record<string, string[]> = {
  get: ["noWait", "forUpdate"],
  readRange: ["noWait"],
  put: ["noWait"],
  delete: ["noWait"],
  add: ["noWait", "floor", "ceiling"],
  call: ["at", "callTimeoutMs", "longRunning"],
};
const commitTimeoutMs = 10_000;
const abortTimeoutMs = 1000;
/** Inside a transaction, only a request that did not start may be sent again. */
const operationPolicy: RetryPolicy = { effect: "non_idempotent", isFinal: (error) => error.retryClass === "transaction" };
const decisionPolicy: RetryPolicy = { effect: "idempotent", isFinal: hasAbortedOutcome };
const writePolicy: RetryPolicy = { ...operationPolicy, isUndecided };
const commitPolicy: RetryPolicy = { ...decisionPolicy, isUndecided };

/** Transaction is an open transaction or subtransaction. It holds its locks until it commits or aborts. */
export class Transaction {
  /** Is aborted, with a FencetxError as its reason, when the client learns that this transaction or an ancestor has ended. */
  readonly signal: AbortSignal;
  readonly #handle: string;
  /** Another process may have the handle, and so may commit it. */
  #isShared: boolean;
  /** An operation has failed only because this object sends no commit. */
  #hasLostResult = false;
  readonly #channel: Channel;
  readonly #renewer: Renewer;
  readonly #parent: Transaction | undefined;
  readonly #controller = new AbortController();
  readonly #pendingOperations = new Map<Promise<unknown>, Observation>();
  /** The errors of the failed operations. */
  readonly #errors = new Map<Observation, unknown>();
  #lastFailure: Observation | undefined;
  /** The failed operations that reject only once they have a continuation, each with the function that ends its wait. */
  readonly #deferredOperations = new Map<Promise<unknown>, () => void>();
  /** The operations whose delivery waits for the guard or for the next task. A later result must not overtake them. */
  readonly #delayedOperations = new Set<Observation>();
  readonly #commitGuard = new CommitGuard({
    transaction: this,
    mayOthersCommit: () => this.#mayOthersCommit(),
    getUpdatingGuards: () => this.#channel.updatingGuards,
    beginSubtransaction: async () => {
      const request = copyRequest(method.beginChild.input, { handle: this.#handle });
      const { handle } = await this.#sendRequest(method.beginChild, request, { timeoutMs: commitTimeoutMs }, { headers: { "Fencetx-Guard": "true" }, isGuardRequest: true });
      const guard = new Transaction(this.#channel, this.#renewer, handle, { parent: this });
      return () => guard.#sendCommit({}, { isGuardRequest: true });
    },
    // These two codes refuse a guard at an earlier release's limit on subtransactions, or a handle that is not valid.
    handleError: async (error) =>
      this.signal.aborted || isFencetxError(error, "invalid_argument") || isFencetxError(error, "not_found") || this.#preventCommit(error as FencetxError),
  });
  readonly #keyOrder = new KeyOrder();
  /** The results of beginChild. No promise of this transaction reports their errors. */
  readonly #children = new Set<Transaction>();
  readonly #openChildren = new Set<Transaction>();
  /** This result of beginChild has overlapped other work of its parent, so a combinator may have dropped its error. */
  #isConcurrent = false;
  #activeCommitCount = 0;
  /** A commit can overtake the failure of a child, like that of another holder. */
  #hasSentCommit = false;
  #commitTimestamp: bigint | undefined;
  #isAborted = false;
  /** A renewal has reported a commit, and nothing has failed since, so commit asks for its timestamp. */
  #isCommittedByOtherHolder = false;
  /** If the application has ended the transaction with abort, the code that called it. Later errors need no receipt. */
  #abortCaller: RunningCode | undefined;
  /** Set while a commit has been sent and its outcome is not known. */
  #unknownCommitError: FencetxError | undefined;

  /** Use the methods of Client instead. With deadlineMs, renewer renews the transaction. */
  constructor(channel: Channel, renewer: Renewer, handle: string, { parent, deadlineMs }: { parent?: Transaction; deadlineMs?: number } = {}) {
    this.#channel = channel;
    this.#renewer = renewer;
    this.#parent = parent;
    this.#handle = handle;
    this.#isShared = parent === undefined && deadlineMs === undefined;
    this.signal = parent ? AbortSignal.any([parent.signal, this.#controller.signal]) : this.#controller.signal;
    if (parent === undefined) {
      enableTracing(this.signal);
    }
    if (deadlineMs !== undefined) {
      renewer.addHandle(handle, deadlineMs, (cause) => {
        this.#recordEnd(cause);
        this.#isCommittedByOtherHolder = cause.reason === "already_committed";
      });
    }
  }

  /**
   * A secret that lets Client.resumeTransaction, in any process and language, act in this transaction. If it is first
   * read after a lost result whose abort is not confirmed, it is empty, because its holder could commit that operation.
   */
  get handle(): string {
    this.#isShared ||= !this.#hasLostResult || this.#isAborted;
    this.#commitGuard.scheduleUpdate();
    return this.#isShared ? this.#handle : "";
  }

  /** getBytes returns undefined for an absent record, which the lock also covers. */
  getBytes(key: Key, options: ReadOptions = {}): Promise<Uint8Array | undefined> {
    return this.#trackOperation(async () => {
      const kind = await this.#getValue(key, options);
      if (kind?.case === "counter") {
        throw new FencetxError("invalid_argument", `record ${JSON.stringify(key)} is a counter; expected bytes`);
      }
      return kind?.value;
    });
  }

  /** getCounter returns undefined for an absent record, which the lock also covers. */
  getCounter(key: Key, options: ReadOptions = {}): Promise<bigint | undefined> {
    return this.#trackOperation(async () => {
      const kind = await this.#getValue(key, options);
      if (kind?.case === "data") {
        throw new FencetxError("invalid_argument", `record ${JSON.stringify(key)} has bytes; expected a counter`);
      }
      return kind?.value;
    });
  }

  /** readRange returns a page of range, and locks the part of the range that the page covers against all writes. */
  readRange(range: Range, options: LockOptions = {}): Promise<ReadRangeResponse> {
    return this.#trackOperation(() => this.#sendOperation(method.readRange, { ...copyRange(range), handle: this.#handle, noWait: options.noWait }, options));
  }

  /** putBytes creates or replaces a record. */
  putBytes(key: Key, value: Uint8Array, options: LockOptions = {}): Promise<void> {
    return this.#trackOperation(async () => {
      await this.#sendOperation(method.put, { handle: this.#handle, key, value: { kind: { case: "data", value } }, noWait: options.noWait }, options);
    });
  }

  /** putCounter creates or replaces a counter. */
  putCounter(key: Key, value: bigint, options: LockOptions = {}): Promise<void> {
    return this.#trackOperation(async () => {
      await this.#sendOperation(method.put, { handle: this.#handle, key, value: { kind: { case: "counter", value } }, noWait: options.noWait }, options);
    });
  }

  /** deleteRecord removes a record, if it exists. */
  deleteRecord(key: Key, options: LockOptions = {}): Promise<void> {
    return this.#trackOperation(async () => {
      await this.#sendOperation(method.delete, { handle: this.#handle, key, noWait: options.noWait }, options);
    });
  }

  /** addToCounter adds delta under an escrow lock. It fails with "out_of_bounds" if the result would leave its bounds. */
  addToCounter(key: Key, delta: bigint, options: AddOptions = {}): Promise<void> {
    return this.#trackOperation(async () => {
      checkPresent("delta", delta);
      const { floor, ceiling, noWait } = options;
      await this.#sendOperation(method.add, { handle: this.#handle, key, delta, floor, ceiling, noWait }, options);
    });
  }

  /** emitEvent adds an event, which enters the change feed if this transaction and all its ancestors commit. key selects its partition. */
  emitEvent<Content>(topic: Topic<Content>, key: string, value: Content, options: RetryOptions = {}): Promise<void> {
    return this.#trackOperation(async () => {
      checkPresent("key", key);
      await this.#sendOperation(method.emit, { handle: this.#handle, event: { topic: topic.name, key, value: topic.codec.encodeValue(value) } }, options);
    });
  }

  /** callProcedure runs procedure as a subtransaction. If it fails, its writes are undone and this transaction may continue. */
  callProcedure<Input, Output>(procedure: Procedure<Input, Output>, input: Input, options: CallOptions = {}): Promise<Output> {
    return this.#trackOperation(async () => {
      const { at, callTimeoutMs: timeoutMs, longRunning } = options;
      const request = { handle: this.#handle, procedure: procedure.name, arguments: procedure.input.encodeValue(input), at, timeoutMs, longRunning };
      const { result } = await this.#sendOperation(method.call, request, options);
      return this.#decodeCallOutput(procedure, result);
    });
  }

  /**
   * callFirst runs alternatives in parallel and keeps the first that succeeds. The others never commit, and nothing waits
   * for them. If all fail, it throws the first retryable error, or else the first error, and this transaction may continue.
   */
  callFirst<Input, Output>(
    procedure: Procedure<Input, Output>,
    alternatives: readonly Alternative<Input>[],
    options: RetryOptions = {},
  ): Promise<{ index: number; output: Output }> {
    return this.#trackOperation(async () => {
      checkOptionNames(options, []);
      const encoded = alternatives.map(({ input, at, callTimeoutMs: timeoutMs, longRunning, ...unknown }) => {
        if (Object.keys(unknown).length > 0) {
          throw new FencetxError("invalid_argument", `an alternative has the unknown fields ${Object.keys(unknown).join(", ")}`);
        }
        return { procedure: procedure.name, arguments: procedure.input.encodeValue(input), at, timeoutMs, longRunning };
      });
      const { index = 0, result } = await this.#sendOperation(method.callFirst, { handle: this.#handle, alternatives: encoded }, options);
      return { index, output: await this.#decodeCallOutput(procedure, result) };
    });
  }

  async #decodeCallOutput<Input, Output>(procedure: Procedure<Input, Output>, result: Uint8Array): Promise<Output> {
    try {
      return decodeOutput(procedure, result, "internal");
    } catch (error) {
      // The call's writes already belong to this transaction, which another holder of the handle could commit.
      throw await this.#preventCommit(error as FencetxError);
    }
  }

  /** beginChild opens a subtransaction, which must end before this transaction commits. */
  beginChild(options: RetryOptions = {}): Promise<Transaction> {
    return this.#trackOperation(async () => {
      const child = await this.#sendBeginChild(options);
      child.#isConcurrent = this.#pendingOperations.size > 1 || this.#openChildren.size > 0;
      this.#children.add(child);
      this.#openChildren.add(child);
      return child;
    });
  }

  async #sendBeginChild(options: RetryOptions): Promise<Transaction> {
    const { handle } = await this.#sendOperation(method.beginChild, { handle: this.#handle }, options);
    return new Transaction(this.#channel, this.#renewer, handle, { parent: this });
  }

  /** runChild runs body in a subtransaction. If body throws, only its writes are undone, and runChild rethrows. */
  runChild<Result>(body: (child: Transaction) => Promise<Result>): Promise<Result> {
    return this.#trackOperation(async () => runBody(await this.#sendBeginChild({}), body));
  }

  /** #listErrors includes those of the results of beginChild. Any received error of such a child shows that it has failed. */
  #listErrors(committer: Transaction): { state: ErrorState; error: unknown }[] {
    const childErrors = [...this.#children].flatMap((child) => {
      const errors = child.#commitTimestamp === undefined ? child.#listErrors(committer) : [];
      if (errors.some(({ state }) => state === "received")) {
        return [];
      }
      const isDropped = child.#abortCaller?.hasReceivedError !== false && errors.every(({ state }) => state === "dropped");
      return child.#isConcurrent || isDropped ? errors : [];
    });
    return [...[...this.#errors].map(([observation, error]) => ({ state: observation.classifyError(committer), error })), ...childErrors];
  }

  /**
   * commit waits for pending operations, and returns the commit timestamp, which is 0 for a subtransaction. If a
   * response is lost, it asks again, for 10 s by default. After "outcome_unknown", call it again.
   *
   * It aborts instead if the application has not received an operation's error, or if other code still waits for one.
   */
  commit(options: RetryOptions = {}): Promise<bigint> {
    recordCommitCall(this);
    const commit = this.#checkAndCommit(options);
    if (this.#parent === undefined || !this.#parent.#children.has(this)) {
      return commit;
    }
    const observation = new Observation();
    return new ObservedPromise(commit.catch((error: unknown) => (this.signal.aborted ? this.#deliverError(observation, error) : Promise.reject(error))), observation);
  }

  async #checkAndCommit(options: RetryOptions): Promise<bigint> {
    this.#lastFailure?.recordSuccessor();
    // An await attaches its continuation one microtask later.
    await Promise.resolve();
    if ([...this.#pendingOperations.values()].some(({ hasContinuation }) => hasContinuation) && this.#activeCommitCount === 0) {
      this.#recordEnd(new FencetxError("invalid_argument", "the commit began while other code was waiting for an operation; await that code first"));
    }
    this.#activeCommitCount++;
    try {
      await Promise.allSettled(this.#pendingOperations.keys());
      if (this.#deferredOperations.size > 0) {
        this.#deferredOperations.forEach((endWait) => endWait());
        await Promise.allSettled(this.#deferredOperations.keys());
        await waitForNextTask();
      }
      for (const { state, error } of this.#listErrors(this)) {
        if (state !== "received") {
          this.#recordEnd(error);
        }
      }
      const guardUpdate = this.#commitGuard.updateGuard();
      if (guardUpdate !== undefined) {
        await guardUpdate;
      }
      return await this.#sendCommit(options);
    } finally {
      this.#activeCommitCount--;
    }
  }

  async #sendCommit(options: RetryOptions, { isGuardRequest = false } = {}): Promise<bigint> {
    if (this.#commitTimestamp !== undefined) {
      return this.#commitTimestamp;
    }
    if (this.signal.aborted && this.#unknownCommitError === undefined && !this.#isCommittedByOtherHolder) {
      return this.#resolveEnd();
    }
    this.#hasSentCommit = true;
    try {
      const { maxAttempts, signal } = options;
      const { message } = await runWithRetries(commitPolicy, { maxAttempts, signal, timeoutMs: options.timeoutMs ?? commitTimeoutMs }, (attempt) =>
        this.#channel.sendRequest(method.commit, { handle: this.#handle }, { ...attempt, isGuardRequest }),
      );
      this.#channel.observeTimestamp(message.timestamp);
      this.#commitTimestamp = message.timestamp;
      this.#recordEnd(newAlreadyCommittedError());
      return message.timestamp;
    } catch (error) {
      throw await this.#recordCommitError(error as FencetxError, options.signal);
    }
  }

  /** abort undoes the writes. It succeeds if the transaction has aborted, now or earlier, and fails with the reason "already_committed". */
  async abort(): Promise<void> {
    if (this.#commitTimestamp !== undefined) {
      throw newAlreadyCommittedError();
    }
    if (this.#isAborted) {
      return;
    }
    if (!this.signal.aborted) {
      this.#abortCaller = getRunningCode();
    }
    this.#recordEnd(new FencetxError("aborted", "Transaction.abort was called"));
    let outcome: Outcome;
    try {
      const response = await runWithRetries(decisionPolicy, { timeoutMs: abortTimeoutMs }, (attempt) =>
        this.#channel.sendRequest(method.abort, { handle: this.#handle }, attempt),
      );
      outcome = response.message.outcome;
    } catch (error) {
      if (!hasAbortedOutcome(error as FencetxError)) {
        throw this.#parent ? await this.#parent.#recordLostResult(error as FencetxError, undefined) : error;
      }
      outcome = Outcome.ABORTED;
    }
    if (outcome === Outcome.COMMITTED) {
      throw newAlreadyCommittedError();
    }
    if (outcome !== Outcome.ABORTED && this.#unknownCommitError !== undefined) {
      throw this.#unknownCommitError;
    }
    this.#recordAbort(this.signal.reason);
  }

  /** @internal abortAfterFailure returns failure once the writes of transaction can never commit, and otherwise an error that says so. */
  static async abortAfterFailure(transaction: Transaction, failure: unknown): Promise<unknown> {
    const abortError = await transaction.#confirmAbort();
    if (abortError === undefined) {
      return failure;
    }
    const unknown = new FencetxError("outcome_unknown", `the body or its commit has failed, and so has the abort: ${abortError.message}`, { cause: failure });
    return transaction.#parent ? transaction.#parent.#recordLostResult(unknown, undefined) : unknown;
  }

  /** #resolveEnd is the commit of a transaction that has ended. Another holder of the handle may have committed it. */
  async #resolveEnd(): Promise<never> {
    const cause: unknown = this.signal.reason;
    throw (await this.#confirmAbort()) ?? cause;
  }

  /** #confirmAbort aborts, and returns an error unless the writes of this transaction can never commit. */
  async #confirmAbort(isCommitPending = false): Promise<FencetxError | undefined> {
    const error = await this.abort().then(() => undefined, (error: FencetxError) => error);
    if (error === undefined || error.reason === "already_committed") {
      return error;
    }
    // After any other error of a child, abort has prevented the commit of an ancestor.
    const mayCommit = (this.#isShared || isCommitPending) && (this.#parent === undefined || error.code === "outcome_unknown");
    return mayCommit ? newSharedHandleError(error) : undefined;
  }

  async #recordCommitError(error: FencetxError, signal: AbortSignal | undefined): Promise<FencetxError> {
    if (hasAbortedOutcome(error)) {
      this.#recordAbort(error);
      return error;
    }
    if (error.code === "outcome_unknown") {
      this.#recordEnd(error);
      const failure = this.#parent ? await this.#parent.#recordLostResult(error, signal) : error;
      if (failure.code !== "outcome_unknown") {
        return failure;
      }
      this.#unknownCommitError = failure;
    }
    return this.#unknownCommitError ?? error;
  }

  async #getValue(key: Key, options: ReadOptions): Promise<Value["kind"] | undefined> {
    const { forUpdate, noWait } = options;
    return (await this.#sendOperation(method.get, { handle: this.#handle, key, forUpdate, noWait }, options)).value?.kind;
  }

  async #sendOperation<I extends DescMessage, O extends DescMessage>(
    operation: DescMethodUnary<I, O>,
    input: MessageInitShape<I>,
    options: RetryOptions,
  ): Promise<MessageShape<O>> {
    this.signal.throwIfAborted();
    checkOptionNames(options, optionNames[operation.localName] ?? []);
    if (!this.#handle) {
      // A node would read a range from a snapshot, without a lock.
      throw new FencetxError("invalid_argument", "the handle of the resumed transaction is empty");
    }
    const request = copyRequest(operation.input, input);
    const { key, event, delta } = request as { key?: Key; event?: { key: string }; delta?: bigint };
    const send = (remaining: RetryOptions) => this.#sendRequest(operation, request, remaining);
    if (key === undefined && event === undefined) {
      return send(options);
    }
    const kind = operation.localName === "get" ? "read" : delta === undefined ? undefined : delta < 0n ? "decrement" : "increment";
    return this.#keyOrder.runInOrder(JSON.stringify([key?.site, key?.affinity, key?.name, event?.key]), kind, options, send);
  }

  async #sendRequest<I extends DescMessage, O extends DescMessage>(
    operation: DescMethodUnary<I, O>,
    request: MessageShape<I>,
    options: RetryOptions,
    guardFields?: Pick<Attempt, "headers" | "isGuardRequest">,
  ): Promise<MessageShape<O>> {
    this.signal.throwIfAborted();
    let policy = operationPolicy;
    if ("operationId" in request) {
      policy = writePolicy;
      request.operationId = randomBytes(8).readBigUInt64LE();
    }
    try {
      return (await runWithRetries(policy, options, (attempt) => this.#channel.sendRequest(operation, request, { ...attempt, ...guardFields }))).message;
    } catch (error) {
      if (error instanceof FencetxError && hasAbortedOutcome(error)) {
        this.#recordAbort(error);
      } else if (isFencetxError(error, "outcome_unknown")) {
        throw await this.#recordLostResult(error, options.signal);
      } else if (isFencetxError(error, "not_found", "unknown_handle") && ["add", "call", "callFirst"].includes(operation.localName)) {
        this.#recordEnd(convertUnknownHandle(error));
        throw this.signal.reason;
      }
      throw error;
    }
  }

  #trackOperation<Result>(runOperation: () => Promise<Result>): Promise<Result> {
    // No commit will report these two errors, so an unhandled one stays an unhandled rejection.
    if (this.#commitTimestamp !== undefined) {
      return Promise.reject(newAlreadyCommittedError());
    }
    if (this.#activeCommitCount > 0) {
      return Promise.reject(new FencetxError("invalid_argument", "the operation began after the commit of its transaction"));
    }
    this.#lastFailure?.recordSuccessor();
    const observation = new Observation();
    // Any later pending operation or open child is already marked.
    const [oldestPending] = this.#pendingOperations.values();
    if (oldestPending !== undefined) {
      oldestPending.isConcurrent = observation.isConcurrent = true;
    }
    const [oldestChild] = this.#openChildren;
    if (oldestChild !== undefined) {
      oldestChild.#isConcurrent = true;
    }
    this.#commitGuard.addOperation(observation);
    const operation: Promise<Result> = runOperation()
      .then(
        (result) => this.#deliverResult(observation, result),
        (error: unknown) => (this.#mayOthersCommit() ? this.#deliverSharedError(operation, observation, error) : this.#deliverError(observation, error)),
      )
      .finally(() => {
        this.#pendingOperations.delete(operation);
        this.#deferredOperations.delete(operation);
        this.#delayedOperations.delete(observation);
        this.#commitGuard.scheduleUpdate();
      });
    this.#pendingOperations.set(operation, observation);
    return new ObservedPromise(operation, observation).suppressUnhandledRejection();
  }

  /** #hasAbortRequest reports whether the application has aborted this transaction or an ancestor. */
  #hasAbortRequest(): boolean {
    return this.#abortCaller !== undefined || (this.#parent !== undefined && this.#parent.#hasAbortRequest());
  }

  #mayOthersCommit(): boolean {
    return this.#isShared && !this.signal.aborted;
  }

  /** #deliverResult first updates the guard, because the continuation may ask another holder to commit. */
  #deliverResult<Result>(observation: Observation, result: Result): Result | Promise<Result> {
    this.#commitGuard.recordSuccess(observation);
    const guardUpdate = this.#commitGuard.updateGuard();
    if (guardUpdate === undefined && this.#delayedOperations.size === 0) {
      return result;
    }
    this.#delayedOperations.add(observation);
    // Tasks run in order, and each delayed operation has scheduled its task or waits for the same update.
    return (guardUpdate?.then(() => waitForNextTask()) ?? waitForNextTask()).then(() => result);
  }

  /** #deliverSharedError defers the rejection until operation has a continuation, so that the guard closes before that runs. */
  async #deliverSharedError(operation: Promise<unknown>, observation: Observation, error: unknown): Promise<never> {
    if (!observation.mayHandleError) {
      // An error of the arguments precedes the continuation of an await.
      await waitForNextTask();
    }
    if (!observation.hasContinuation && !observation.mayHandleError && this.#activeCommitCount === 0) {
      this.#pendingOperations.delete(operation);
      void this.#commitGuard.updateGuard();
      await new Promise<void>((endWait) => {
        this.#deferredOperations.set(operation, endWait);
        observation.onContinuation = () => setImmediate(endWait);
      });
    }
    this.#delayedOperations.add(observation);
    const guardUpdate = this.#commitGuard.updateGuard();
    if (guardUpdate !== undefined) {
      await guardUpdate;
    }
    return this.#deliverError(observation, error);
  }

  #deliverError(observation: Observation, error: unknown): Promise<never> {
    if (!this.#hasAbortRequest()) {
      this.#errors.set(observation, error);
      this.#commitGuard.recordError(observation, error);
    }
    this.#lastFailure = observation;
    return observation.deliverError(error);
  }

  #recordLostResult(error: FencetxError, signal: AbortSignal | undefined): Promise<FencetxError> {
    return this.#preventCommit(convertLostResponse(error, signal));
  }

  /** #preventCommit aborts, which is the only way left to undo an operation. It returns failure, or else an unknown outcome. */
  async #preventCommit(failure: FencetxError): Promise<FencetxError> {
    this.#hasLostResult = true;
    this.#recordEnd(failure);
    const error = await this.#confirmAbort(this.#hasSentCommit);
    return error === undefined ? failure : newSharedHandleError(failure);
  }

  #recordAbort(cause: FencetxError): void {
    this.#isAborted = true;
    this.#unknownCommitError = undefined;
    this.#recordEnd(cause);
  }

  /** #recordEnd prevents further operations and a first commit, and stops the renewal. */
  #recordEnd(cause: unknown): void {
    this.#isCommittedByOtherHolder = false;
    this.#renewer.removeHandle(this.#handle);
    if (this.#parent !== undefined) {
      this.#parent.#openChildren.delete(this);
    }
    this.#controller.abort(cause);
  }
}

/** isUndecided is RetryPolicy.isUndecided for a handle. Only the coordinator's answer has an age, and it forgets an operationId after "overloaded". */
function isUndecided(error: FencetxError): boolean {
  const isDecided = hasAbortedOutcome(error) || (error.metadata.has("Fencetx-Age") && error.code !== "overloaded");
  return !isDecided && (isTransientRefusal(error) || (error.code === "unauthenticated" && error.reason !== "cluster_replaced"));
}

function newSharedHandleError(cause: FencetxError): FencetxError {
  return new FencetxError("outcome_unknown", `no abort is confirmed, so a holder of the handle may commit it: ${cause.message}`, { cause });
}

/** runBody commits transaction if body returns, and aborts it if body or the commit throws. */
export async function runBody<Result>(transaction: Transaction, body: (transaction: Transaction) => Promise<Result>, signal?: AbortSignal): Promise<Result> {
  try {
    const bodyPromise = body(transaction);
    // Another function could return the promise of a combinator.
    if (types.isAsyncFunction(body)) {
      recordBody(bodyPromise, transaction);
    }
    const result = await bodyPromise;
    await transaction.commit({ signal });
    return result;
  } catch (error) {
    throw await Transaction.abortAfterFailure(transaction, error);
  }
}
