// Invariant: each Add has the result that it would have if the Adds of its counter ran one by one, in the order of their calls.
// If a counter is within its bounds after the first and the last of several deltas of one sign, it is within them after each.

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
    let lastSuccess: AddRequest | undefined;
    let maxCount = Infinity;
    while (queue.length > 0) {
      const first = queue[0]!.request;
      const isInBounds = lastSuccess !== undefined && hasSameConditions(lastSuccess, first);
      const adds = isInBounds ? removeSummands(queue, maxCount) : queue.splice(0, 1);
      try {
        await this.#sendSum(adds);
        lastSuccess = first;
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
          const failingAdds = removePrefix(queue, (next) => hasSameConditions(first, next) && (next.delta === first.delta || (isInBounds && exceedsDelta(next, first))));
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
    // The adjusted bound checks the result of the first Add.
    const request = { ...adds[0]!.request, delta };
    const laterDelta = delta - adds[0]!.request.delta;
    if (laterDelta < 0n) {
      request.ceiling = (request.ceiling ?? maxInt64) + laterDelta;
    } else {
      request.floor += laterDelta;
    }
    await this.#sendRequest(request, { timeoutMs: Math.max(deadline - performance.now(), 1), maxAttempts, signal });
    adds.forEach((add) => add.resolve());
  }
}

function hasSameConditions(left: AddRequest, right: AddRequest): boolean {
  return left.floor === right.floor && left.ceiling === right.ceiling && left.noWait === right.noWait;
}

/** exceedsDelta reports whether left moves the counter further than right, in the same direction. */
function exceedsDelta(left: AddRequest, right: AddRequest): boolean {
  return right.delta < 0n ? left.delta < right.delta : left.delta > right.delta;
}

/** removeSummands removes 1 to maxCount leading Adds that have one sign and the same conditions, and whose sum is an int64. */
function removeSummands(queue: QueuedAdd[], maxCount: number): QueuedAdd[] {
  const first = queue[0]!.request;
  let sum = 0n;
  return removePrefix(queue, (next, index) => {
    sum += next.delta;
    return index === 0 || (index < maxCount && hasSameConditions(first, next) && next.delta < 0n === first.delta < 0n && sum === BigInt.asIntN(64, sum));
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
