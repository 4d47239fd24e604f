// Invariant: each Add has the result that it would have if the Adds of its counter ran one by one, in the order of their calls.
// The bounds of a sum are narrowed so that it succeeds only if each of its Adds would.

import { FencetxError, isFencetxError } from "./errors.js";
import type { AddRequest } from "./gen/fencetx/v1/transaction_pb.js";
import { newCanceledWaitError, waitForStart } from "./order.js";
import { resolveRetryOptions, type RetryOptions } from "./retry.js";

const maxInt64 = 2n ** 63n - 1n;

interface QueuedAdd {
  request: AddRequest;
  deadline: number;
  maxAttempts: number;
  signal: AbortSignal | undefined;
  resolve: () => void;
  reject: (error: unknown) => void;
}

/** AddQueue orders a transaction's Adds of each counter, and sends those that wait as one sum. */
export class AddQueue {
  /** The Adds that are not in a request, for each counter that has a pending request. */
  readonly #queues = new Map<string, QueuedAdd[]>();
  readonly #transactionSignal: AbortSignal;
  readonly #sendRequest: (request: AddRequest, options: RetryOptions) => Promise<unknown>;

  /** If sendRequest rejects, either its request has had no effect, or transactionSignal is aborted. */
  constructor(transactionSignal: AbortSignal, sendRequest: (request: AddRequest, options: RetryOptions) => Promise<unknown>) {
    this.#transactionSignal = transactionSignal;
    this.#sendRequest = sendRequest;
  }

  /** runAdd runs request after the earlier Adds of the counter key. */
  runAdd(key: string, request: AddRequest, options: RetryOptions): Promise<void> {
    const { timeoutMs, maxAttempts, signal } = resolveRetryOptions(options);
    const queue = this.#queues.get(key) ?? [];
    const result = new Promise<void>((resolve, reject) => queue.push({ request, deadline: performance.now() + timeoutMs, maxAttempts, signal, resolve, reject }));
    if (this.#queues.has(key)) {
      waitForStart(result.catch(() => {}), options).catch((error: unknown) => {
        const index = queue.findIndex((add) => add.request === request);
        if (index >= 0) {
          queue.splice(index, 1)[0]!.reject(error);
        }
      });
    } else {
      this.#queues.set(key, queue);
      void this.#drainQueue(key, queue);
    }
    return result;
  }

  async #drainQueue(key: string, queue: QueuedAdd[]): Promise<void> {
    let maxCount = Infinity;
    while (queue.length > 0) {
      const first = queue[0]!.request;
      const adds = removeSummands(queue, maxCount);
      try {
        await this.#sendSum(adds);
        maxCount *= 2;
      } catch (error) {
        if (adds.length > 1 && !this.#transactionSignal.aborted) {
          maxCount = Math.floor(adds.length / 2);
          restoreAdds(queue, adds);
          continue;
        }
        adds.forEach((add) => add.reject(error));
        if (!this.#transactionSignal.aborted && isFencetxError(error, "out_of_bounds")) {
          // The lock that keeps this failure true implies theirs.
          const failingAdds = removePrefix(queue, (next) => impliesFailure(first, error, next));
          for (const { request, reject } of failingAdds) {
            const message = `delta ${request.delta} fails like the preceding delta ${first.delta}: ${error.message}`;
            reject(new FencetxError("out_of_bounds", message, { reason: error.reason, metadata: error.metadata }));
          }
        }
      }
    }
    this.#queues.delete(key);
  }

  /** #sendSum sends one request with the strictest options of adds, and resolves them if it succeeds. */
  async #sendSum(adds: QueuedAdd[]): Promise<void> {
    let [delta, deadline, maxAttempts] = [0n, Infinity, Infinity];
    for (const add of adds) {
      delta += add.request.delta;
      deadline = Math.min(deadline, add.deadline);
      maxAttempts = Math.min(maxAttempts, add.maxAttempts);
    }
    const signals = [...new Set(adds.flatMap((add) => add.signal ?? []))];
    const signal = signals.length > 1 ? AbortSignal.any(signals) : signals[0];
    const request = { ...adds.at(-1)!.request, delta, ceiling: maxInt64 };
    let laterDelta = delta;
    for (const add of adds) {
      laterDelta -= add.request.delta;
      const [floor, ceiling] = [add.request.floor + laterDelta, (add.request.ceiling ?? maxInt64) + laterDelta];
      request.floor = floor > request.floor ? floor : request.floor;
      request.ceiling = ceiling < request.ceiling ? ceiling : request.ceiling;
    }
    await this.#sendRequest(request, { timeoutMs: Math.max(deadline - performance.now(), 1), maxAttempts, signal });
    adds.forEach((add) => add.resolve());
  }
}

/** impliesFailure reports whether next must fail, given that failed has the "out_of_bounds" error. Only its message names the bound. */
function impliesFailure(failed: AddRequest, { message }: FencetxError, next: AddRequest): boolean {
  if (message.endsWith(` is below the floor ${failed.floor}`)) {
    return next.floor - next.delta >= failed.floor - failed.delta;
  }
  const ceiling = failed.ceiling ?? maxInt64;
  return message.endsWith(` is above the ceiling ${ceiling}`) && (next.ceiling ?? maxInt64) - next.delta <= ceiling - failed.delta;
}

/** removeSummands removes 1 to maxCount leading Adds that have the same noWait, and whose sum is an int64. */
function removeSummands(queue: QueuedAdd[], maxCount: number): QueuedAdd[] {
  const first = queue[0]!.request;
  let sum = 0n;
  return removePrefix(queue, (next, index) => {
    sum += next.delta;
    return index === 0 || (index < maxCount && next.noWait === first.noWait && sum === BigInt.asIntN(64, sum));
  });
}

function removePrefix(queue: QueuedAdd[], isIncluded: (request: AddRequest, index: number) => boolean): QueuedAdd[] {
  const end = queue.findIndex(({ request }, index) => !isIncluded(request, index));
  return queue.splice(0, end < 0 ? queue.length : end);
}

/** restoreAdds returns the Adds of a failed sum to the front of queue, except those whose timeout or signal has ended. */
function restoreAdds(queue: QueuedAdd[], adds: QueuedAdd[]): void {
  for (const add of [...adds, ...queue.splice(0)]) {
    if (add.signal?.aborted || add.deadline <= performance.now()) {
      add.reject(newCanceledWaitError());
    } else {
      queue.push(add);
    }
  }
}
