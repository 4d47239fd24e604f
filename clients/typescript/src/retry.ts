// Invariant: once an attempt has had an unknown outcome, only a success or a proof of abort resolves
// it. Every other error is reported as "outcome_unknown", because that attempt can still commit.

import type { Attempt } from "./endpoint.js";
import { FencetxError, getCopyError, hasAbortedOutcome, hasRecordedOutcome, isTransientRefusal, timeoutReason } from "./errors.js";
import { NodeLossGuard, repeatedNodeLossReason } from "./nodeloss.js";
import { waitForFirst } from "./signal.js";

/** RetryOptions limit a request and its retries. */
export interface RetryOptions {
  /** The default is 30,000. */
  timeoutMs?: number;
  /** The default is no limit. */
  maxAttempts?: number;
  signal?: AbortSignal;
}

/** RetryPolicy describes what a repeat of a request would do. */
export interface RetryPolicy {
  /**
   * With "none", the request commits nothing, and a lost response is the error "unavailable". With "idempotent",
   * it is repeated after an unknown outcome, so a late copy must be harmless at any time. With "non_idempotent",
   * an unknown outcome ends the attempts.
   */
  effect: "none" | "idempotent" | "non_idempotent";
  /** Marks a request whose earlier attempt would block its repeat, so that it does not leave a silent node early. */
  conflictsWithRepeat?: boolean;
  /**
   * Makes a service's client set the request's field attempt, if it has one, to the runId and unknownCount of each attempt.
   * A request in which the caller has set that field is sent unchanged, and as "non_idempotent".
   */
  ordersAttempts?: boolean;
  /** Selects the errors that end the attempts, and prove that no earlier attempt has committed. */
  isFinal?: (error: FencetxError) => boolean;
  /**
   * For a request with an ID, selects the answers of a node that do not rule out a proxy's other copy. If the last
   * answer is one, the outcome is unknown.
   */
  isUndecided?: (error: FencetxError) => boolean;
  /** Marks a request that runs an application's code, and so is not repeated after the loss of two nodes. */
  runsProcedures?: boolean;
}

const defaultTimeoutMs = 30_000;
const maxFeedWaitMs = 60_000;
/** Node.js's timers overflow at 2^31 ms. */
const maxTimeoutMs = 2_000_000_000;
/** An attempt with less time would usually end in a timeout, whose outcome may be unknown. */
const minAttemptMs = 50;
const minBackoffMs = 10;
const maxBackoffMs = 320;

/** resolveRetryOptions validates options and applies their defaults. */
export function resolveRetryOptions(options: RetryOptions): RetryOptions & { timeoutMs: number; maxAttempts: number } {
  const { timeoutMs = defaultTimeoutMs, maxAttempts = Infinity, signal } = options;
  if (!(timeoutMs > 0 && timeoutMs <= maxTimeoutMs && maxAttempts >= 1)) {
    throw new FencetxError("invalid_argument", `timeoutMs is ${timeoutMs} and maxAttempts is ${maxAttempts}; expected 1 to ${maxTimeoutMs}, and at least 1`);
  }
  return { timeoutMs, maxAttempts, signal };
}

/** runWithRetries repeats runAttempt by the retry class of its FencetxError. It rethrows any other error. */
export async function runWithRetries<Result>(policy: RetryPolicy, options: RetryOptions, runAttempt: (attempt: Attempt) => Promise<Result>): Promise<Result> {
  const { timeoutMs, maxAttempts, signal } = resolveRetryOptions(options);
  const deadline = performance.now() + timeoutMs;
  let unknownError: FencetxError | undefined;
  let retryableError: FencetxError | undefined;
  let undecidedError: FencetxError | undefined;
  const nodeLosses = policy.runsProcedures ? new NodeLossGuard() : undefined;
  for (let attemptCount = 1; ; attemptCount++) {
    let failure: unknown;
    try {
      // Only the first attempt, because a slow upload may itself delay the pings, and would do so at each node.
      const isRepeatable = policy.effect !== "non_idempotent" && !policy.conflictsWithRepeat && attemptCount === 1 && maxAttempts > 1;
      return await runAttempt({ timeoutMs: Math.max(Math.ceil(deadline - performance.now()), 1), signal, isRepeatable });
    } catch (error) {
      failure = error;
    }
    const copyError = policy.isUndecided && getCopyError(failure);
    if (copyError !== undefined) {
      // The request has an ID, so the class of that copy's error decides whether it is repeated.
      undecidedError = failure as FencetxError;
      unknownError ??= undecidedError;
      failure = copyError;
    }
    if (failure instanceof FencetxError) {
      if (failure.metadata.has("Fencetx-Code")) {
        undecidedError = policy.isUndecided?.(failure) ? newUndecidedError(failure) : undefined;
      }
      // Without an ID, a recorded error belongs to another request, which a transaction's body has sent.
      if ((policy.isUndecided && hasRecordedOutcome(failure)) || policy.isFinal?.(failure)) {
        throw undecidedError ?? failure;
      }
      const error = policy.effect === "none" && failure.code === "outcome_unknown" ? convertLostResponse(failure, signal) : failure;
      const isUnknown = error.code === "outcome_unknown";
      if (isUnknown) {
        unknownError ??= error;
      }
      const finalMessage = nodeLosses?.checkAttempt(error);
      if (finalMessage !== undefined) {
        throw new FencetxError(unknownError === undefined ? "unavailable" : "outcome_unknown", finalMessage, { reason: repeatedNodeLossReason, cause: error });
      }
      if (isUnknown ? policy.effect === "idempotent" : error.retryClass !== "never" && !isOversubscribed(error)) {
        retryableError = error;
        if (attemptCount < maxAttempts && (await waitForBackoff(attemptCount, error.retryAfterMs, deadline, signal))) {
          continue;
        }
      }
      // If the timeout ended this attempt, the previous error is the cause, and its class tells the caller what to do.
      failure = error.code === "canceled" && !signal?.aborted ? (retryableError ?? error) : error;
    }
    if (unknownError !== undefined && failure !== unknownError && copyError === undefined) {
      const message = `${unknownError.message}; attempt ${attemptCount} failed with ${String(failure)}`;
      throw new FencetxError("outcome_unknown", message, { reason: getTimeoutReason(failure), cause: failure });
    }
    throw undecidedError ?? failure;
  }
}

/** isOversubscribed reports the conflict of a counter with far more requests than stock, whose load retries would multiply. */
function isOversubscribed(error: FencetxError): boolean {
  return error.code === "conflict" && error.reason === "oversubscribed";
}

function newUndecidedError(cause: FencetxError): FencetxError {
  const message = `a node refused the request with ${cause.code}: ${cause.message}; that does not rule out another copy`;
  return new FencetxError("outcome_unknown", message, { reason: getTimeoutReason(cause), retryAfterMs: cause.retryAfterMs, cause });
}

/** getTimeoutReason returns the only reason that stays true when an error with another code replaces cause. */
function getTimeoutReason(cause: unknown): string {
  return cause instanceof FencetxError && cause.reason === timeoutReason ? timeoutReason : "";
}

/**
 * isUndecidedOnHandle is RetryPolicy.isUndecided for a request on a handle. Only the coordinator's answer has an age,
 * and the coordinator forgets an operationId after "overloaded".
 */
export function isUndecidedOnHandle(error: FencetxError): boolean {
  const isDecided = hasAbortedOutcome(error) || (error.metadata.has("Fencetx-Age") && error.code !== "overloaded");
  const isUnauthenticated = error.code === "unauthenticated" && error.reason !== "cluster_replaced";
  return !isDecided && (isTransientRefusal(error) || isUnauthenticated);
}

/** waitForStart returns options with the timeout that remains after start has settled. subject describes start. */
export async function waitForStart(start: Promise<unknown>, options: RetryOptions, subject: string): Promise<RetryOptions> {
  const { timeoutMs, maxAttempts, signal } = resolveRetryOptions(options);
  const deadline = performance.now() + timeoutMs;
  switch (await waitForFirst(timeoutMs, signal, start)) {
    case "timeout":
      throw new FencetxError("canceled", `timeoutMs ended while waiting for ${subject}`, { reason: timeoutReason });
    case "signal":
      throw new FencetxError("canceled", `signal was aborted while waiting for ${subject}`, { cause: signal?.reason });
    case "promise":
      return { maxAttempts, signal, timeoutMs: Math.max(deadline - performance.now(), 1) };
  }
}

/** convertLostResponse returns the definite error of a request whose effects can no longer commit. */
export function convertLostResponse(error: FencetxError, signal: AbortSignal | undefined): FencetxError {
  const copyError = getCopyError(error);
  if (copyError !== undefined && copyError.code !== "canceled") {
    return copyError;
  }
  return new FencetxError(signal?.aborted ? "canceled" : "unavailable", error.message, { reason: getTimeoutReason(error), cause: error });
}

/** waitForBackoff reports whether another attempt may start. */
async function waitForBackoff(attemptCount: number, retryAfterMs: number, deadline: number, signal: AbortSignal | undefined): Promise<boolean> {
  const delayMs = retryAfterMs + Math.random() * Math.min(minBackoffMs * 2 ** (attemptCount - 1), maxBackoffMs);
  return performance.now() + delayMs + minAttemptMs < deadline && (await waitForFirst(delayMs, signal)) === "timeout";
}

/** checkOptionNames refuses an option that is neither one of RetryOptions nor in otherNames, because it would be ignored. */
export function checkOptionNames(options: RetryOptions, otherNames: string[]): void {
  const knownNames = ["timeoutMs", "maxAttempts", "signal", ...otherNames];
  const unknownName = Object.keys(options).find((name) => !knownNames.includes(name));
  if (unknownName !== undefined) {
    throw new FencetxError("invalid_argument", `option ${unknownName} is unknown; expected one of ${knownNames.join(", ")}`);
  }
}

/** addWaitToTimeout returns options whose default timeout starts after waitMs, for which a node may hold the request. */
export function addWaitToTimeout<Options extends { timeoutMs?: number }>(options: Options, waitMs = 0): Options {
  return { ...options, timeoutMs: options.timeoutMs ?? defaultTimeoutMs + (waitMs > 0 ? Math.min(waitMs, maxFeedWaitMs) : 0) };
}
