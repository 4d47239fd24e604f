// Invariant: an error counts as handled only if code that it was thrown into has returned normally, or awaits the commit.
// Receiving it proves nothing, because that code may throw again, into a Promise.all, race or any that drops the error.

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
let isInsideThen = false;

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
    }
    return output;
  }

  /** The inherited method passes built-in handlers to then. */
  override finally(onSettled?: (() => void) | null): Promise<Value> {
    const output = super.finally(onSettled);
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
export function isErrorHandled(operation: Promise<unknown>, committers: Set<Promise<unknown>>): boolean {
  const rejected = new Set([operation]);
  for (const promise of rejected) {
    for (const { output } of consumers.get(promise)?.filter(({ input }) => getState(input) === "rejected") ?? []) {
      const state = getState(output);
      if (state === "rejected") {
        rejected.add(output);
      } else if (state === "fulfilled" || committers.has(output)) {
        return true;
      }
    }
  }
  return false;
}
