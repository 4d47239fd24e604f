// Invariant: an operation whose promise rejects has made its transaction rollback-only, whatever the application does
// with that promise. A lost result therefore is a definite failure. On a shared handle, each operation runs while this
// holder has an open subtransaction, which no other holder can commit or omit.

import { randomBytes } from "node:crypto";

import { isMessage } from "@bufbuild/protobuf";
import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import type { Channel } from "./channel.js";
import { convertUnknownHandle, FencetxError, hasAbortedOutcome, isFencetxError } from "./errors.js";
import type { Topic } from "./feed.js";
import { AddRequestSchema, GetRequestSchema, TransactionService } from "./gen/fencetx/v1/transaction_pb.js";
import type { ReadRangeResponse, Value } from "./gen/fencetx/v1/transaction_pb.js";
import { Lifecycle } from "./lifecycle.js";
import { KeyOrder, type AccessKind } from "./order.js";
import { decodeOutput, type Procedure } from "./procedure.js";
import { copyRange, type Range } from "./query.js";
import { checkOptionNames, isUndecidedOnHandle, runWithRetries, waitForStart } from "./retry.js";
import type { RetryOptions, RetryPolicy } from "./retry.js";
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

/** TryResult is the result of a try method. After a failure, nothing of the attempt commits and the transaction is open. */
export type TryResult<Value, Failure = FencetxError> = { ok: true; value: Value } | { ok: false; error: Failure };

type ChildKind = "child" | "contained_child";
type FailureMode = { rollbackOnFailure: boolean };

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
/** Inside a transaction, only a request that did not start may be sent again. */
const operationPolicy: RetryPolicy = { effect: "non_idempotent", isFinal: (error) => error.retryClass === "transaction" };
const writePolicy: RetryPolicy = { ...operationPolicy, isUndecided: isUndecidedOnHandle };

/**
 * Transaction is an open transaction or subtransaction. It holds its locks until it commits or aborts. A failed
 * operation, call or child makes it rollback-only, unless a try method contains that failure.
 */
export class Transaction {
  /** Is aborted, with a FencetxError as its reason, once this transaction or an ancestor has failed or ended. */
  readonly signal: AbortSignal;
  readonly #channel: Channel;
  readonly #lifecycle: Lifecycle;
  readonly #keyOrder = new KeyOrder();
  /** The requests that are pending or wait in #keyOrder. */
  #requestCount = 0;

  /** Use the methods of Client instead. */
  constructor(channel: Channel, lifecycle: Lifecycle) {
    this.#channel = channel;
    this.#lifecycle = lifecycle;
    this.signal = lifecycle.signal;
  }

  /**
   * A secret that lets Client.resumeTransaction, in any process and language, act in this transaction. Another holder
   * can commit the work that precedes the first read. Later work needs the commit of this object.
   *
   * The first read throws while an operation is pending. After a failure whose abort is not confirmed, it is empty.
   */
  get handle(): string {
    const lifecycle = this.#lifecycle;
    if (!lifecycle.isShared && this.#requestCount > 0 && !this.signal.aborted) {
      const problem = `handle was first read while ${this.#requestCount} operations were pending`;
      throw new FencetxError("invalid_argument", `${problem}; await them, or read handle before they start`);
    }
    lifecycle.isShared ||= !lifecycle.needsAbort;
    return lifecycle.isShared ? lifecycle.handle : "";
  }

  /** getBytes returns undefined for an absent record, which the lock also covers. */
  getBytes(key: Key, options: ReadOptions = {}): Promise<Uint8Array | undefined> {
    return this.#lifecycle.runOperation(async () => {
      const kind = await this.#getValue(key, options);
      if (kind?.case === "counter") {
        throw new FencetxError("invalid_argument", `record ${JSON.stringify(key)} is a counter; expected bytes`);
      }
      return kind?.value;
    });
  }

  /** getCounter returns undefined for an absent record, which the lock also covers. */
  getCounter(key: Key, options: ReadOptions = {}): Promise<bigint | undefined> {
    return this.#lifecycle.runOperation(async () => {
      const kind = await this.#getValue(key, options);
      if (kind?.case === "data") {
        throw new FencetxError("invalid_argument", `record ${JSON.stringify(key)} has bytes; expected a counter`);
      }
      return kind?.value;
    });
  }

  /** readRange returns a page of range, and locks the part of the range that the page covers against all writes. */
  readRange(range: Range, options: LockOptions = {}): Promise<ReadRangeResponse> {
    return this.#lifecycle.runOperation(async () =>
      this.#sendOperation(method.readRange, { ...copyRange(range), noWait: options.noWait }, options),
    );
  }

  /** putBytes creates or replaces a record. */
  putBytes(key: Key, value: Uint8Array, options: LockOptions = {}): Promise<void> {
    return this.#lifecycle.runOperation(async () => {
      await this.#sendOperation(method.put, { key, value: { kind: { case: "data", value } }, noWait: options.noWait }, options);
    });
  }

  /** putCounter creates or replaces a counter. */
  putCounter(key: Key, value: bigint, options: LockOptions = {}): Promise<void> {
    return this.#lifecycle.runOperation(async () => {
      await this.#sendOperation(method.put, { key, value: { kind: { case: "counter", value } }, noWait: options.noWait }, options);
    });
  }

  /** deleteRecord removes a record, if it exists. */
  deleteRecord(key: Key, options: LockOptions = {}): Promise<void> {
    return this.#lifecycle.runOperation(async () => {
      await this.#sendOperation(method.delete, { key, noWait: options.noWait }, options);
    });
  }

  /** addToCounter adds delta under an escrow lock. It fails with "out_of_bounds" if the result would leave its bounds. */
  addToCounter(key: Key, delta: bigint, options: AddOptions = {}): Promise<void> {
    return this.#lifecycle.runOperation(() => this.#sendAdd(key, delta, options, { rollbackOnFailure: true }));
  }

  /** tryAddToCounter is addToCounter whose failure is a result. It rejects only if the transaction cannot continue. */
  tryAddToCounter(key: Key, delta: bigint, options: AddOptions = {}): Promise<TryResult<void>> {
    return this.#containFailure(() => this.#sendAdd(key, delta, options, { rollbackOnFailure: false }));
  }

  /** emitEvent adds an event, which enters the change feed if this transaction and all its ancestors commit. key selects its partition. */
  emitEvent<Content>(topic: Topic<Content>, key: string, value: Content, options: RetryOptions = {}): Promise<void> {
    return this.#lifecycle.runOperation(async () => {
      checkPresent("key", key);
      await this.#sendOperation(method.emit, { event: { topic: topic.name, key, value: topic.codec.encodeValue(value) } }, options);
    });
  }

  /** callProcedure runs procedure as a subtransaction. */
  callProcedure<Input, Output>(procedure: Procedure<Input, Output>, input: Input, options: CallOptions = {}): Promise<Output> {
    return this.#lifecycle.runOperation(() => this.#sendCall(procedure, input, options, { rollbackOnFailure: true }));
  }

  /** tryCallProcedure is callProcedure whose failure is a result. It rejects only if the transaction cannot continue. */
  tryCallProcedure<Input, Output>(
    procedure: Procedure<Input, Output>,
    input: Input,
    options: CallOptions = {},
  ): Promise<TryResult<Output>> {
    return this.#containFailure(() => this.#sendCall(procedure, input, options, { rollbackOnFailure: false }));
  }

  /**
   * callFirst runs alternatives in parallel and keeps the first that succeeds. The others never commit, and nothing waits
   * for them. If all fail, so does callFirst, with the first retryable error or else the first error.
   */
  callFirst<Input, Output>(
    procedure: Procedure<Input, Output>,
    alternatives: readonly Alternative<Input>[],
    options: RetryOptions = {},
  ): Promise<{ index: number; output: Output }> {
    return this.#lifecycle.runOperation(async () => {
      checkOptionNames(options, []);
      const encoded = alternatives.map(({ input, at, callTimeoutMs: timeoutMs, longRunning, ...unknown }) => {
        if (Object.keys(unknown).length > 0) {
          throw new FencetxError("invalid_argument", `an alternative has the unknown fields ${Object.keys(unknown).join(", ")}`);
        }
        return { procedure: procedure.name, arguments: procedure.input.encodeValue(input), at, timeoutMs, longRunning };
      });
      const { index = 0, result } = await this.#sendOperation(method.callFirst, { alternatives: encoded }, options);
      return { index, output: this.#decodeCallOutput(procedure, result) };
    });
  }

  /** beginChild opens a subtransaction, which must end before this transaction commits. Its abort is no failure, unlike that of another holder. */
  beginChild(options: RetryOptions = {}): Promise<Transaction> {
    return this.#lifecycle.runOperation(() => this.#sendBeginChild("child", options));
  }

  /** runChild runs body in a subtransaction, and commits that if body returns. */
  runChild<Result>(body: (child: Transaction) => Promise<Result>): Promise<Result> {
    return this.#lifecycle.runOperation(() => this.#runChild("child", body));
  }

  /**
   * tryChild is runChild whose failure is a result, and undoes only the child. error is what body or the child's commit
   * has thrown. It rejects only if this transaction cannot continue.
   */
  tryChild<Result>(body: (child: Transaction) => Promise<Result>): Promise<TryResult<Result, unknown>> {
    return this.#containFailure(() => this.#runChild("contained_child", body), () => true);
  }

  /**
   * commit waits for the pending operations, commits, and returns the commit timestamp, which is 0 for a subtransaction.
   * It aborts if other code still awaits one of those operations, because that code may have more work.
   * A rollback-only transaction aborts, with the code and the reason of its first failure. After "outcome_unknown",
   * call commit again.
   */
  commit(options: RetryOptions = {}): Promise<bigint> {
    return this.#lifecycle.commit(options);
  }

  /** abort undoes the writes. It succeeds if the transaction has aborted, now or earlier, and fails with the reason "already_committed". */
  abort(): Promise<void> {
    return this.#lifecycle.abort();
  }

  #containFailure<Value, Failure>(
    run: () => Promise<Value>,
    isFailure = (error: unknown): boolean => error instanceof FencetxError,
  ): Promise<TryResult<Value, Failure>> {
    return this.#lifecycle.runOperation<TryResult<Value, Failure>>(async () => {
      try {
        return { ok: true, value: await run() };
      } catch (error) {
        if (isFailure(error) && !this.signal.aborted) {
          return { ok: false, error: error as Failure };
        }
        throw error;
      }
    });
  }

  async #runChild<Result>(kind: ChildKind, body: (child: Transaction) => Promise<Result>): Promise<Result> {
    const child = await this.#sendBeginChild(kind, {});
    return child.#lifecycle.runBody(() => body(child));
  }

  async #sendBeginChild(kind: ChildKind, options: RetryOptions): Promise<Transaction> {
    const keepParentKey = randomBytes(8).readBigUInt64LE() | 1n;
    const { handle } = await this.#sendOperation(method.beginChild, { rollbackOnFailure: kind === "child", keepParentKey }, options);
    return new Transaction(this.#channel, new Lifecycle(this.#channel, handle, { kind, parent: this.#lifecycle, keepParentKey }));
  }

  async #sendAdd(key: Key, delta: bigint, options: AddOptions, mode: FailureMode): Promise<void> {
    checkPresent("delta", delta);
    const { floor, ceiling, noWait } = options;
    await this.#sendOperation(method.add, { key, delta, floor, ceiling, noWait, ...mode }, options);
  }

  async #sendCall<Input, Output>(
    procedure: Procedure<Input, Output>,
    input: Input,
    options: CallOptions,
    mode: FailureMode,
  ): Promise<Output> {
    const { at, callTimeoutMs: timeoutMs, longRunning } = options;
    const call = { procedure: procedure.name, arguments: procedure.input.encodeValue(input), at, timeoutMs, longRunning };
    const { result } = await this.#sendOperation(method.call, { ...call, ...mode }, options);
    return this.#decodeCallOutput(procedure, result);
  }

  #decodeCallOutput<Input, Output>(procedure: Procedure<Input, Output>, result: Uint8Array): Output {
    try {
      return decodeOutput(procedure, result, "internal");
    } catch (error) {
      // The call's writes already belong to this transaction, so tryCallProcedure cannot contain the failure.
      this.#lifecycle.recordFailure(error);
      throw error;
    }
  }

  async #getValue(key: Key, options: ReadOptions): Promise<Value["kind"] | undefined> {
    const { forUpdate, noWait } = options;
    return (await this.#sendOperation(method.get, { key, forUpdate, noWait }, options)).value?.kind;
  }

  /** #sendOperation copies input before it returns. rollbackOnFailure is true unless input has it. */
  async #sendOperation<I extends DescMessage, O extends DescMessage>(
    operation: DescMethodUnary<I, O>,
    input: MessageInitShape<I>,
    options: RetryOptions,
  ): Promise<MessageShape<O>> {
    checkOptionNames(options, optionNames[operation.localName] ?? []);
    if (!this.#lifecycle.handle) {
      throw new FencetxError("invalid_argument", "the handle of the resumed transaction is empty");
    }
    const request = copyRequest(operation.input, { rollbackOnFailure: true, ...input });
    const { key, event } = request as { key?: Key; event?: { key: string } };
    Object.assign(request, { handle: this.#lifecycle.handle });
    // An open child blocks another holder's commit by itself.
    const barrier = operation.localName === "beginChild" ? undefined : this.#openBarrier();
    const send = async (limits: RetryOptions) => {
      const remaining = barrier ? await waitForStart(barrier, limits, "the holder's subtransaction") : limits;
      await barrier;
      return this.#sendRequest(operation, request, remaining);
    };
    this.#requestCount++;
    try {
      if (key === undefined && event === undefined) {
        return await send(options);
      }
      const orderKey = JSON.stringify([key?.site, key?.affinity, key?.name, event?.key]);
      return await this.#keyOrder.runInOrder(orderKey, getAccessKind(request), options, send);
    } finally {
      this.#requestCount--;
    }
  }

  /** #openBarrier returns Lifecycle.barrierHandle, or undefined if the transaction is not shared. */
  #openBarrier(): Promise<string> | undefined {
    const lifecycle = this.#lifecycle;
    if (lifecycle.isShared && lifecycle.barrierHandle === undefined) {
      const request = copyRequest(method.beginChild.input, { handle: lifecycle.handle, rollbackOnFailure: true });
      const response = this.#sendRequest(method.beginChild, request, { signal: this.signal });
      lifecycle.barrierHandle = response.then(({ handle }) => handle);
      lifecycle.barrierHandle.catch((error: unknown) => {
        if (isFencetxError(error, "invalid_argument")) {
          // A limit is the failure of the operation, which a try method can contain.
          lifecycle.barrierHandle = undefined;
        } else {
          lifecycle.recordFailure(error);
        }
      });
    }
    return lifecycle.barrierHandle;
  }

  async #sendRequest<I extends DescMessage, O extends DescMessage>(
    operation: DescMethodUnary<I, O>,
    request: MessageShape<I>,
    options: RetryOptions,
  ): Promise<MessageShape<O>> {
    this.signal.throwIfAborted();
    let policy = operationPolicy;
    if ("operationId" in request) {
      policy = writePolicy;
      request.operationId = randomBytes(8).readBigUInt64LE();
    }
    try {
      return (await runWithRetries(policy, options, (attempt) => this.#channel.sendRequest(operation, request, attempt))).message;
    } catch (error) {
      this.signal.throwIfAborted();
      throw error instanceof FencetxError ? this.#recordFatalError(error, options.signal) : error;
    }
  }

  /** #recordFatalError ends the transaction if no try method can contain error. It returns the operation's error. */
  #recordFatalError(error: FencetxError, signal: AbortSignal | undefined): FencetxError {
    if (hasAbortedOutcome(error)) {
      this.#lifecycle.recordTopLevelAbort(error);
      return error;
    }
    if (isFencetxError(error, "invalid_argument", "already_committed")) {
      // Another holder has committed without this operation, so the commit of this one must not succeed.
      this.#lifecycle.recordFailure(error);
      return error;
    }
    if (error.code === "outcome_unknown") {
      return this.#lifecycle.recordLostResult(error, signal);
    }
    if (!isFencetxError(error, "not_found", "unknown_handle")) {
      return error;
    }
    const failure = convertUnknownHandle(error);
    this.#lifecycle.recordFailure(failure);
    return failure;
  }
}

function getAccessKind(request: unknown): AccessKind {
  // The order of tryAddToCounter calls decides which of them commit.
  if (isMessage(request, AddRequestSchema) && request.rollbackOnFailure) {
    return `add ${[request.delta < 0n, request.floor, request.ceiling]}`;
  }
  return isMessage(request, GetRequestSchema) ? "read" : "write";
}
