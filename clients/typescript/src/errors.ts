// The errors of docs/reference/errors.md.

import type { Error as ErrorDetail } from "./gen/fencetx/v1/error_pb.js";

/** RetryClass tells a caller what it may repeat after an error. */
export type RetryClass = "never" | "request" | "transaction" | "after_outcome_query";

const retryClasses = {
  application: "never",
  invalid_argument: "never",
  not_found: "never",
  out_of_bounds: "never",
  conflict: "transaction",
  expired: "transaction",
  aborted: "transaction",
  unavailable: "transaction",
  overloaded: "request",
  outcome_unknown: "after_outcome_query",
  canceled: "never",
  internal: "never",
  unauthenticated: "never",
  permission_denied: "never",
  unimplemented: "never",
} as const satisfies Record<string, RetryClass>;

/** ErrorCode is the stable classification of an error. */
export type ErrorCode = keyof typeof retryClasses;

/** The reason of every error that a timeout has caused. */
export const timeoutReason = "deadline_exceeded";

/** FencetxErrorOptions are the optional fields of a FencetxError. */
export interface FencetxErrorOptions {
  reason?: string;
  retryAfterMs?: number;
  metadata?: Headers;
  cause?: unknown;
}

/** FencetxError is the error of every request. Only the code "outcome_unknown" allows that it has committed. */
export class FencetxError extends Error {
  override readonly name = "FencetxError";
  readonly code: ErrorCode;
  readonly retryClass: RetryClass;
  /** An identifier that the application chooses, such as "sold_out". It may be empty. */
  readonly reason: string;
  /** The minimum delay that the node suggests before a retry. */
  readonly retryAfterMs: number;
  /** The headers of the node's response. It is empty if no node answered. */
  readonly metadata: Headers;

  constructor(code: ErrorCode, message: string, options: FencetxErrorOptions = {}) {
    super(message, options);
    this.code = code;
    this.retryClass = retryClasses[code];
    this.reason = options.reason ?? "";
    this.retryAfterMs = options.retryAfterMs ?? 0;
    this.metadata = options.metadata ?? new Headers();
  }
}

/** isFencetxError reports whether error is a FencetxError with code and, if given, reason. */
export function isFencetxError<Code extends ErrorCode>(error: unknown, code: Code, reason?: string): error is FencetxError & { code: Code } {
  return error instanceof FencetxError && error.code === code && (reason === undefined || error.reason === reason);
}

/** decodeDetail converts a node's error. A code that this version does not define proves no abort. */
export function decodeDetail(detail: ErrorDetail, metadata?: Headers): FencetxError {
  const code = Object.hasOwn(retryClasses, detail.code) ? (detail.code as ErrorCode) : "outcome_unknown";
  return new FencetxError(code, detail.message, { reason: detail.reason, retryAfterMs: detail.retryAfterMs, metadata });
}

/** hasAbortedOutcome reports whether the transaction service declared the request's transaction aborted. */
export function hasAbortedOutcome(error: FencetxError): boolean {
  return error.metadata.get("Fencetx-Outcome") === "aborted";
}

/** hasRecordedOutcome reports whether the error is the request's recorded answer, so that no earlier attempt can commit. */
export function hasRecordedOutcome(error: FencetxError): boolean {
  return error.metadata.get("Fencetx-Outcome") === "recorded";
}

/** isTransientRefusal reports whether a node can answer with error while another copy of the request, from a proxy, takes effect. */
export function isTransientRefusal(error: FencetxError): boolean {
  return ["unavailable", "overloaded", "canceled"].includes(error.code) && !hasRecordedOutcome(error);
}

/** getCopyError returns the error of the one copy that a node saw, if error is its unknown outcome for a request that a proxy may have repeated. */
export function getCopyError(error: unknown): FencetxError | undefined {
  if (!isFencetxError(error, "outcome_unknown")) {
    return undefined;
  }
  const code = error.metadata.get("Fencetx-Copy-Code") ?? "";
  const { message, reason, retryAfterMs } = error;
  return Object.hasOwn(retryClasses, code) ? new FencetxError(code as ErrorCode, message, { reason, retryAfterMs, cause: error }) : undefined;
}

/** convertUnknownHandle returns the cause of a transaction's end, in a form that cannot pass for an absent record. */
export function convertUnknownHandle(cause: FencetxError): FencetxError {
  return cause.code === "not_found" ? new FencetxError("aborted", cause.message, { reason: "unknown_handle", cause }) : cause;
}
