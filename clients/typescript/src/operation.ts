// Invariant: an error counts as received only if the application's code has run because of it. That a promise has a
// handler proves nothing, because Promise.all, race and any attach one to each member, and drop all but one error.

import { setImmediate as waitForNextTask } from "node:timers/promises";

const errorPropertyNames = ["code", "reason", "retryClass", "name", "message"];
/** The latest delivery of each error whose properties no code has read since. */
const unreadErrors = new WeakMap<object, Observation>();
/** Reads do not count while matchError runs its predicate. */
let isMatching = false;

/** Observation records what the application has done with the promise of an operation. */
export class Observation {
  /** Some code continues once the operation has settled. */
  hasContinuation = false;
  /** Another operation of the transaction was pending at the same time. */
  isConcurrent = false;
  /** An await or a combinator has attached itself, which may or may not pass an error on. */
  hasBuiltinHandler = false;
  isErrorReceived = false;
  #isDeliveringError = false;

  /** deliverError rejects with error in a task of its own, so that whatever runs in that task is a consequence. */
  async deliverError(error: unknown): Promise<never> {
    await waitForNextTask();
    this.#isDeliveringError = true;
    // A tick that a microtask schedules follows all microtasks.
    process.nextTick(() => (this.#isDeliveringError = false));
    if (typeof error === "object" && error !== null) {
      observeReads(error, this);
    }
    throw error;
  }

  /** recordSuccessor follows the start of another operation or of the commit, as in the catch block of an await. */
  recordSuccessor(): void {
    this.isErrorReceived ||= this.#isDeliveringError && this.hasBuiltinHandler && !this.isConcurrent;
  }
}

/** matchError returns the result of predicate. Only a match counts as receipt, because code usually rethrows any other error. */
export function matchError(error: Error, predicate: () => boolean): boolean {
  isMatching = true;
  try {
    if (!predicate()) {
      return false;
    }
  } finally {
    isMatching = false;
  }
  void error.name;
  return true;
}

/** observeReads gives error accessors until one of them is used. */
function observeReads(error: object, observation: Observation): void {
  const hasAccessors = unreadErrors.has(error);
  unreadErrors.set(error, observation);
  if (hasAccessors) {
    return;
  }
  const original: object = Object.create(Object.getPrototypeOf(error), Object.getOwnPropertyDescriptors(error));
  // Inherited properties do not count: a DOMException is the reason of a signal, which unrelated code also reads.
  const names = errorPropertyNames.filter((name) => Object.getOwnPropertyDescriptor(error, name)?.writable);
  const recordRead = () => {
    const latest = unreadErrors.get(error);
    if (isMatching || latest === undefined) {
      return;
    }
    latest.isErrorReceived = true;
    unreadErrors.delete(error);
    for (const name of names) {
      const descriptor = Object.getOwnPropertyDescriptor(original, name);
      if (descriptor === undefined) {
        Reflect.deleteProperty(error, name);
      } else {
        Reflect.defineProperty(error, name, descriptor);
      }
    }
  };
  for (const name of names) {
    // This has no effect on a frozen object.
    Reflect.defineProperty(error, name, {
      configurable: true,
      get: () => {
        recordRead();
        return Reflect.get(original, name, error);
      },
      set: (value: unknown) => {
        recordRead();
        Reflect.set(original, name, value, error);
      },
    });
  }
}

/** isBuiltinHandler recognizes the resolving functions of a promise, which await and the combinators pass to then. */
function isBuiltinHandler(handler: Function): boolean {
  return handler.name === "" && Function.prototype.toString.call(handler).includes("[native code]");
}

/** ObservedPromise updates an Observation. It is a subclass because await calls the method then only on those. */
export class ObservedPromise<Value> extends Promise<Value> {
  readonly #observation: Observation;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  constructor(source: Promise<Value>, observation: Observation) {
    super((resolve, reject) => void source.then(resolve, reject));
    this.#observation = observation;
  }

  /** suppressUnhandledRejection is for a promise whose error the commit reports. */
  suppressUnhandledRejection(): this {
    void super.then(undefined, () => undefined);
    return this;
  }

  override then<Fulfilled = Value, Rejected = never>(
    onFulfilled?: ((value: Value) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((error: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    const observation = this.#observation;
    observation.hasContinuation = true;
    if (typeof onRejected !== "function") {
      return new ObservedPromise(super.then(onFulfilled), observation);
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
    this.#observation.hasContinuation = true;
    return new ObservedPromise(super.then().finally(onSettled), this.#observation);
  }
}
