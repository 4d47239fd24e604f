import type { Channel } from "./channel.js";
import { convertUnknownHandle, decodeDetail, FencetxError } from "./errors.js";
import { Outcome, TransactionService } from "./gen/fencetx/v1/transaction_pb.js";
import { runWithRetries } from "./retry.js";

/** Six renewals per deadline leave time for a failover between two of them. */
const renewalsPerDeadline = 6;
/** The service's limit for one request. */
const maxRenewalHandles = 131_072;

/** Renewer renews all open transactions of a client in one request per period. */
export class Renewer {
  readonly #channel: Channel;
  readonly #listeners = new Map<string, (cause: FencetxError) => void>();
  #timer: NodeJS.Timeout | undefined;
  /** The number of renewals that are pending on the connection of other requests. */
  #pendingCount = 0;

  constructor(channel: Channel) {
    this.#channel = channel;
  }

  /** addHandle renews handle until removeHandle, or until its transaction ends, which calls onEnd. */
  addHandle(handle: string, deadlineMs: number, onEnd: (cause: FencetxError) => void): void {
    this.#listeners.set(handle, onEnd);
    // Renewals overlap, so that one slow coordinator does not delay the others' next renewal.
    this.#timer ??= setInterval(() => this.#startRenewals(deadlineMs), deadlineMs / renewalsPerDeadline).unref();
  }

  removeHandle(handle: string): void {
    this.#listeners.delete(handle);
  }

  /** stopRenewals lets every open transaction abort at its deadline. */
  stopRenewals(): void {
    clearInterval(this.#timer);
    for (const onEnd of this.#listeners.values()) {
      onEnd(new FencetxError("canceled", "the client is closed"));
    }
  }

  #startRenewals(deadlineMs: number): void {
    const handles = [...this.#listeners.keys()];
    if (handles.length === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
    // On a slow link, a renewal queues behind a large request or response.
    const isDelayed = this.#pendingCount > 0;
    for (let offset = 0; offset < handles.length; offset += maxRenewalHandles) {
      this.#pendingCount += Number(!isDelayed);
      // The next period repeats a renewal that fails, and learns of any transaction that has expired.
      this.#renewHandles(handles.slice(offset, offset + maxRenewalHandles), deadlineMs, isDelayed)
        .catch(() => undefined)
        .finally(() => (this.#pendingCount -= Number(!isDelayed)));
    }
  }

  async #renewHandles(handles: string[], timeoutMs: number, usesSpareConnection: boolean): Promise<void> {
    const { message } = await runWithRetries({ effect: "none" }, { timeoutMs }, (attempt) =>
      this.#channel.sendRequest(TransactionService.method.renew, { handles }, { ...attempt, usesSpareConnection }),
    );
    for (const { handle, outcome, cause } of message.failures) {
      if (outcome !== Outcome.OPEN) {
        this.#listeners.get(handle)?.(cause ? convertUnknownHandle(decodeDetail(cause)) : newAlreadyCommittedError());
      }
    }
  }
}

/** newAlreadyCommittedError returns the error of an operation on a transaction that has committed. */
export function newAlreadyCommittedError(): FencetxError {
  return new FencetxError("invalid_argument", "the transaction has committed", { reason: "already_committed" });
}
