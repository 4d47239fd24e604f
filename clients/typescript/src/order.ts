import { FencetxError } from "./errors.js";
import { resolveRetryOptions, type RetryOptions } from "./retry.js";

/** Group has consecutive operations on one key whose order does not matter. */
interface Group {
  kind: string | undefined;
  /** Resolves once the previous group has ended, if there is one. */
  start: Promise<unknown> | undefined;
  operations: Set<Promise<unknown>>;
}

/** KeyOrder runs a transaction's operations on one key in the order of their calls. Each is a request that could overtake another. */
export class KeyOrder {
  readonly #lastGroups = new Map<string, Group>();

  /** runInOrder calls send after the earlier operations on key have ended. Those of one defined kind run concurrently. */
  runInOrder<Result>(key: string, kind: string | undefined, options: RetryOptions, send: (remaining: RetryOptions) => Promise<Result>): Promise<Result> {
    const previous = this.#lastGroups.get(key);
    const group: Group = kind !== undefined && previous?.kind === kind ? previous : { kind, start: previous && Promise.allSettled(previous.operations), operations: new Set() };
    this.#lastGroups.set(key, group);
    const operation = group.start === undefined ? send(options) : waitForStart(group.start, options).then(send);
    // After a cancelled wait, later operations still follow the previous group.
    const end = Promise.allSettled([group.start, operation]).then(() => {
      group.operations.delete(end);
      if (group.operations.size === 0 && this.#lastGroups.get(key) === group) {
        this.#lastGroups.delete(key);
      }
    });
    group.operations.add(end);
    return operation;
  }
}

/** waitForStart returns options with the timeout that remains after start. It rejects if the timeout or the signal ends first. */
async function waitForStart(start: Promise<unknown>, options: RetryOptions): Promise<RetryOptions> {
  const { timeoutMs, maxAttempts, signal } = resolveRetryOptions(options);
  const startTime = performance.now();
  let cancelWait = () => {};
  const cancellation = new Promise<never>((_, reject) => {
    cancelWait = () => reject(new FencetxError("canceled", "timeoutMs or signal ended the wait for an earlier operation on the record"));
  });
  const timer = setTimeout(cancelWait, timeoutMs);
  signal?.addEventListener("abort", cancelWait);
  if (signal?.aborted) {
    cancelWait();
  }
  try {
    await Promise.race([start, cancellation]);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", cancelWait);
  }
  return { maxAttempts, signal, timeoutMs: Math.max(timeoutMs - (performance.now() - startTime), 1) };
}
