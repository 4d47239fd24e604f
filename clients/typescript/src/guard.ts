// Invariant: when an operation of a shared transaction settles, the guard is open if another operation has no
// error handler and may fail, or if a combinator has dropped an error. Otherwise it is closed.

import { setImmediate as waitForNextTask } from "node:timers/promises";

import type { Observation } from "./operation.js";
import { observeReads } from "./reads.js";

/** Older errors that no combinator has dropped are not classified again, which bounds the cost of an update. */
const maxRetainedErrorCount = 64;

/** GuardOwner is the transaction of a CommitGuard. */
export interface GuardOwner {
  transaction: object;
  /** Reports whether the transaction is open, and another holder of its handle may commit it. */
  mayOthersCommit(): boolean;
  /** Returns the function that commits the new subtransaction. */
  beginSubtransaction(): Promise<() => Promise<unknown>>;
  handleError(error: unknown): Promise<unknown>;
  /** Returns the set that contains the guard while its update is scheduled or running. */
  getUpdatingGuards(): Set<CommitGuard>;
}

/**
 * CommitGuard keeps another holder of a handle from committing past an error that only this process knows. It uses an
 * empty subtransaction, because every release's coordinator refuses a commit while one is open.
 */
export class CommitGuard {
  readonly #owner: GuardOwner;
  /** The pending and failed operations that had no error handler at the last update. */
  readonly #unobservedOperations = new Set<Observation>();
  readonly #errors = new Map<Observation, unknown>();
  #commitSubtransaction: (() => Promise<unknown>) | undefined;
  #update: Promise<void> | undefined;
  #isUpdateScheduled = false;

  constructor(owner: GuardOwner) {
    this.#owner = owner;
  }

  addOperation(observation: Observation): void {
    this.#unobservedOperations.add(observation);
  }

  recordSuccess(observation: Observation): void {
    this.#unobservedOperations.delete(observation);
  }

  recordError(observation: Observation, error: unknown): void {
    this.#errors.set(observation, error);
    observation.onContinuation = () => this.scheduleUpdate();
  }

  /** scheduleUpdate calls updateGuard after the application's code of the current task has run. */
  scheduleUpdate(): void {
    if (!this.#isUpdateScheduled && this.#owner.mayOthersCommit()) {
      this.#isUpdateScheduled = true;
      this.#owner.getUpdatingGuards().add(this);
      setImmediate(() => {
        this.#isUpdateScheduled = false;
        void this.updateGuard();
        this.#unregisterIfIdle();
      });
    }
  }

  /** updateGuard opens or closes the guard. It returns undefined if that needs no request. */
  updateGuard(): Promise<void> | undefined {
    if (!this.#owner.mayOthersCommit()) {
      return undefined;
    }
    if (this.#update === undefined && this.#needsUpdate()) {
      this.#owner.getUpdatingGuards().add(this);
      this.#update = this.#sendUpdates();
    }
    return this.#update;
  }

  /** finishUpdate waits for the scheduled or running update. It returns undefined if the guard is neither open nor opening. */
  finishUpdate(): Promise<void> | undefined {
    if (!this.#owner.mayOthersCommit() || (this.#commitSubtransaction === undefined && this.#update === undefined)) {
      return undefined;
    }
    return waitForNextTask().then(() => this.#update);
  }

  #unregisterIfIdle(): void {
    if (!this.#isUpdateScheduled && this.#update === undefined) {
      this.#owner.getUpdatingGuards().delete(this);
    }
  }

  async #sendUpdates(): Promise<void> {
    try {
      do {
        if (this.#commitSubtransaction === undefined) {
          this.#commitSubtransaction = await this.#owner.beginSubtransaction();
        } else {
          await this.#commitSubtransaction();
          this.#commitSubtransaction = undefined;
        }
      } while (this.#owner.mayOthersCommit() && this.#needsUpdate());
    } catch (error) {
      await this.#owner.handleError(error);
    } finally {
      this.#update = undefined;
      this.#unregisterIfIdle();
    }
  }

  #needsUpdate(): boolean {
    return (this.#hasUnobservedOperation() || this.#hasDroppedError()) !== (this.#commitSubtransaction !== undefined);
  }

  #hasUnobservedOperation(): boolean {
    for (const observation of this.#unobservedOperations) {
      if (!observation.mayHandleError && !observation.isErrorReceived) {
        return true;
      }
      this.#unobservedOperations.delete(observation);
    }
    return false;
  }

  /** #hasDroppedError needs evidence, because a catch block that only answers the other holder gives none of a receipt. */
  #hasDroppedError(): boolean {
    for (const [observation, error] of this.#errors) {
      if (observation.classifyError(this.#owner.transaction, { isFinal: false }) === "dropped") {
        observeReads(error, { onRead: () => this.scheduleUpdate(), key: this });
        return true;
      }
      if (this.#errors.size > maxRetainedErrorCount) {
        this.#errors.delete(observation);
      }
    }
    return false;
  }
}
