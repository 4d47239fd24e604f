// Invariant: an error counts as handled only if code that it was thrown into has returned normally, or awaits the commit.
// Receiving it proves nothing, because that code may throw again, into a Promise.all, race or any that drops the error.
// Nor does the return of a wrapper, which passes the error to another promise, or whose own result no code uses.

import { setImmediate } from "node:timers";
import { inspect } from "node:util";
import { promiseHooks } from "node:v8";

/** Consumer is code that an observed promise continues. */
interface Consumer {
  /** Rejects when the code receives an error. */
  input: Promise<unknown>;
  /** Settles when the code ends. */
  output: Promise<unknown>;
}

const consumers = new WeakMap<object, Consumer[]>();
const continuedPromises = new WeakSet<object>();
/** An await, a combinator or runBody uses the results of these promises. */
const usedPromises = new WeakSet<object>();
/** The existing promises that have settled as a direct consequence of each operation's error. */
const settledPromises = new WeakMap<object, Promise<unknown>[]>();
/** matchedErrors has the errors for which the application's isFencetxError has returned true. */
export const matchedErrors = new WeakSet<object>();
let isInsideThen = false;
let isInsideFinally = false;

function addConsumer(promise: object, consumer: Consumer): void {
  consumers.get(promise)?.push(consumer);
  void observePromise(consumer.output);
}

/** isBuiltinHandler recognizes the resolving functions of a promise, which await and the combinators pass to then. */
function isBuiltinHandler(handler: unknown): boolean {
  return typeof handler === "function" && handler.name === "" && Function.prototype.toString.call(handler).includes("[native code]");
}

/** ObservedPromise records its consumers. */
class ObservedPromise<Value> extends Promise<Value> {
  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  override then<Fulfilled = Value, Rejected = never>(
    onFulfilled?: ((value: Value) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((error: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    continuedPromises.add(this);
    isInsideThen = true;
    const output = super.then(onFulfilled, onRejected);
    isInsideThen = false;
    if (!isBuiltinHandler(onRejected)) {
      addConsumer(this, { input: this, output });
    } else if (!isInsideFinally) {
      usedPromises.add(this);
    }
    return output;
  }

  /** The inherited method passes built-in handlers to then. */
  override finally(onSettled?: (() => void) | null): Promise<Value> {
    isInsideFinally = true;
    const output = super.finally(onSettled);
    isInsideFinally = false;
    addConsumer(this, { input: this, output });
    return output;
  }
}

// An await reads this property. V8 then wraps the promise in a new one, whose parent is the promise of the async
// function. A combinator's wrapper has no parent. If V8 stopped reporting that parent, a catch block would not count.
Object.defineProperty(ObservedPromise.prototype, "constructor", {
  get(this: object) {
    if (!isInsideThen) {
      const stopHook = promiseHooks.onInit((input, output) => {
        stopHook();
        if (output !== undefined) {
          addConsumer(this, { input, output });
        }
      });
    }
    return ObservedPromise;
  },
});

/** observePromise makes promise record its later consumers, and theirs, and returns it. */
export function observePromise<Value>(promise: Promise<Value>): Promise<Value> {
  if (Object.getPrototypeOf(promise) === Promise.prototype && Reflect.setPrototypeOf(promise, ObservedPromise.prototype)) {
    consumers.set(promise, []);
  }
  return promise;
}

/** hasContinuation reports whether some code continues once the observed promise has settled. */
export function hasContinuation(promise: Promise<unknown>): boolean {
  return continuedPromises.has(promise);
}

/** markUsed is for the promise of a body, which may be awaited before it is observed. */
export function markUsed<Value>(promise: Promise<Value>): Promise<Value> {
  usedPromises.add(Object(promise));
  return promise;
}

/** deliverError calls rejectOperation in a task of its own, so that whatever settles in that task is a consequence. */
export function deliverError(operation: Promise<unknown>, error: unknown, rejectOperation: () => void): void {
  setImmediate(() => {
    const [created, settled] = [new WeakSet<object>(), [] as Promise<unknown>[]];
    settledPromises.set(operation, settled);
    matchedErrors.delete(error as object);
    const stopHook = promiseHooks.createHook({
      init: (promise) => void created.add(promise),
      settled: (promise) => void (created.has(promise) || settled.push(promise)),
    });
    // A tick that a microtask schedules follows all microtasks.
    queueMicrotask(() => process.nextTick(stopHook));
    rejectOperation();
  });
}

/** getState attaches no handler, which would hide an unhandled rejection of the application. */
function getState(promise: Promise<unknown>): string {
  const text = inspect(promise, { depth: 0, colors: false, customInspect: false, maxStringLength: 0 });
  return /^[^{]*\{\s*<(pending|rejected)>/.exec(text)?.[1] ?? "fulfilled";
}

/** listDependents returns the observed promise and the outputs of all its direct and indirect consumers. */
export function listDependents(promise: Promise<unknown>): Set<Promise<unknown>> {
  const dependents = new Set([promise]);
  for (const dependent of dependents) {
    consumers.get(dependent)?.forEach(({ output }) => dependents.add(output));
  }
  return dependents;
}

/** isErrorHandled applies the invariant to a failed operation. committers are the dependents of the commit. */
export function isErrorHandled(operation: Promise<unknown>, error: unknown, committers: Set<Promise<unknown>>): boolean {
  const followed = new Set([...listDependents(operation)].flatMap((promise) => [promise, ...(consumers.get(promise) ?? []).map(({ input }) => input)]));
  if (settledPromises.get(operation)?.some((promise) => !followed.has(promise) && getState(promise) === "rejected")) {
    return false;
  }
  const isUsed = (output: Promise<unknown>) => matchedErrors.has(error as object) || [...listDependents(output)].some((promise) => usedPromises.has(promise));
  const rejected = new Set([operation]);
  for (const promise of rejected) {
    for (const { output } of consumers.get(promise)?.filter(({ input }) => getState(input) === "rejected") ?? []) {
      const state = getState(output);
      if (state === "rejected") {
        rejected.add(output);
      } else if (state === "fulfilled" ? isUsed(output) : committers.has(output)) {
        return true;
      }
    }
  }
  return false;
}
