// Invariant: an error counts as received only if the application's code has run because of it. That a promise has a
// handler proves nothing, because Promise.all, race and any attach one to each member, and drop all but one error.
// A receipt is void if that code threw again, and a combinator then dropped the error.

import { setImmediate as waitForNextTask } from "node:timers/promises";

import { observeReads } from "./reads.js";
import { addUntracedHandlers, expectWrapper, isAddingUntracedHandlers, isRejectionDropped, traceRejection, type PromiseNode } from "./trace.js";

/** ErrorState is "unknown" if there is no evidence of a receipt, and none that a combinator has dropped the error. */
export type ErrorState = "received" | "dropped" | "unknown";

/** Observation records what the application has done with the promise of an operation. */
export class Observation {
  /** Some code continues once the operation has settled. */
  hasContinuation = false;
  /** An await, a combinator, an error handler or a direct call of Promise.prototype.then has attached itself. */
  mayHandleError = false;
  /** Another operation of the transaction was pending at the same time. */
  isConcurrent = false;
  /** An await or a combinator has attached itself, which may or may not pass an error on. */
  hasBuiltinHandler = false;
  isErrorReceived = false;
  /** The operation's promise, once it has rejected. */
  rejectedNode: PromiseNode | undefined;
  /** It runs inside the application's code, so it must not create or settle a promise, which tracing would attribute to that code. */
  onContinuation: (() => void) | undefined;
  #isDeliveringError = false;

  recordContinuation(): void {
    this.hasContinuation = true;
    this.onContinuation?.();
  }

  /** classifyError returns the state of the error at the commit of transaction, or before it unless isFinal. */
  classifyError(transaction: object, { isFinal = true } = {}): ErrorState {
    if (this.rejectedNode !== undefined && isRejectionDropped(this.rejectedNode, transaction, isFinal)) {
      return "dropped";
    }
    return this.isErrorReceived ? "received" : "unknown";
  }

  /** deliverError rejects with error in a task of its own, so that whatever runs in that task is a consequence. */
  async deliverError(error: unknown): Promise<never> {
    await waitForNextTask();
    this.#isDeliveringError = true;
    // A tick that a microtask schedules follows all microtasks.
    process.nextTick(() => (this.#isDeliveringError = false));
    // If operations share an error, a read counts only for the latest delivery.
    observeReads(error, { onRead: () => (this.isErrorReceived = true), key: Observation });
    throw error;
  }

  /** recordSuccessor follows the start of another operation or of the commit, as in the catch block of an await. */
  recordSuccessor(): void {
    this.isErrorReceived ||= this.#isDeliveringError && this.hasBuiltinHandler && !this.isConcurrent;
  }
}

/** isBuiltinHandler recognizes the resolving functions of a promise, which await and the combinators pass to then. */
function isBuiltinHandler(handler: Function): boolean {
  return handler.name === "" && Function.prototype.toString.call(handler).includes("[native code]");
}

/** ObservedPromise updates an Observation. It is a subclass because await calls the method then only on those. */
export class ObservedPromise<Value> extends Promise<Value> {
  readonly #observation: Observation;
  #isForwardingError = false;

  static {
    // Every call of Promise.prototype.then reads this property, also one that bypasses the override, as instrumentation does.
    // A combinator reads it too, and then wraps the instance of a subclass in a new promise.
    Object.defineProperty(this.prototype, "constructor", {
      get(this: object) {
        if (#observation in this && !this.#isForwardingError && !isAddingUntracedHandlers()) {
          this.#observation.mayHandleError = true;
          this.#observation.onContinuation?.();
        }
        expectWrapper();
        return ObservedPromise;
      },
    });
  }

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  constructor(source: Promise<Value>, observation: Observation) {
    super((resolve, reject) => {
      void source.then(resolve, (error: unknown) => {
        observation.rejectedNode ??= traceRejection(this);
        reject(error);
      });
    });
    this.#observation = observation;
  }

  /** suppressUnhandledRejection is for a promise whose error the commit reports. */
  suppressUnhandledRejection(): this {
    addUntracedHandlers(this, undefined, () => undefined);
    return this;
  }

  override then<Fulfilled = Value, Rejected = never>(
    onFulfilled?: ((value: Value) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((error: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    const observation = this.#observation;
    observation.recordContinuation();
    if (typeof onRejected !== "function") {
      return new ObservedPromise(this.#forwardError(onFulfilled), observation);
    }
    if (isBuiltinHandler(onRejected)) {
      observation.hasBuiltinHandler = true;
      return super.then(onFulfilled, onRejected);
    }
    return super.then(onFulfilled, (error: unknown) => {
      observation.isErrorReceived = true;
      return onRejected(error);
    });
  }

  /** The inherited method would pass an error handler to then, although onSettled receives no error. */
  override finally(onSettled?: (() => void) | null): Promise<Value> {
    this.#observation.recordContinuation();
    return new ObservedPromise(this.#forwardError().finally(onSettled), this.#observation);
  }

  /** #forwardError calls the inherited method then without an error handler, and leaves mayHandleError unchanged. */
  #forwardError<Fulfilled = Value>(onFulfilled?: ((value: Value) => Fulfilled | PromiseLike<Fulfilled>) | null): Promise<Fulfilled> {
    this.#isForwardingError = true;
    try {
      return super.then(onFulfilled);
    } finally {
      this.#isForwardingError = false;
    }
  }
}
