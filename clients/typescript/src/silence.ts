// Moves requests away from a node that has gone silent, long before its connection fails.

import type { Endpoint } from "./endpoint.js";
import type { SessionManager } from "./session.js";
import { waitForFirst } from "./signal.js";

/** A node is pinged once it has sent nothing for this long beside a pending request. */
const checkIntervalMs = 50;
/** A node is suspected once a ping has been unanswered for this long, beyond the round trip of its connection. */
const suspicionTimeoutMs = 250;
/** A request leaves a connection that has not opened in this time, if another node answers. */
export const connectSuspicionMs = checkIntervalMs + suspicionTimeoutMs;
const maxSubstituteCount = 3;

/** WatchedRequest is a pending request. abandon is defined if its caller repeats it after a lost response. */
export interface WatchedRequest {
  connection: SessionManager;
  abandon?: () => void;
}

/** SilenceWatch checks one endpoint while it has pending requests. */
export class SilenceWatch {
  readonly #requests = new Set<WatchedRequest>();
  readonly #listSubstitutes: () => Endpoint[];
  readonly #onSuspicion: () => void;
  #isRunning = false;
  #substituteProbe: Promise<boolean> | undefined;

  constructor(listSubstitutes: () => Endpoint[], onSuspicion: () => void) {
    this.#listSubstitutes = listSubstitutes;
    this.#onSuspicion = onSuspicion;
  }

  /** watchRequest returns the function that ends the watch. */
  watchRequest(request: WatchedRequest): () => void {
    this.#requests.add(request);
    if (!this.#isRunning) {
      this.#isRunning = true;
      void this.#runChecks();
    }
    return () => this.#requests.delete(request);
  }

  async #runChecks(): Promise<void> {
    while (this.#requests.size > 0) {
      const { connection } = this.#requests.values().next().value!;
      if (await this.#detectSilence(connection)) {
        this.#onSuspicion();
        [...this.#requests].filter((request) => request.connection === connection).forEach(({ abandon }) => abandon?.());
      }
    }
    this.#isRunning = false;
  }

  /** #detectSilence needs an answer from another node. Otherwise the client's own network or event loop may have stalled. */
  async #detectSilence(connection: SessionManager): Promise<boolean> {
    const receivedBytes = connection.getReceivedBytes();
    const isSilent = () => this.#requests.size > 0 && connection.getReceivedBytes() === receivedBytes;
    await waitForFirst(checkIntervalMs, undefined);
    if (!isSilent() || this.#listSubstitutes().length === 0) {
      return false;
    }
    const answer = connection.sendPing();
    if ((await waitForFirst(suspicionTimeoutMs + connection.roundTripMs, undefined, answer)) === "promise" || !isSilent()) {
      return false;
    }
    return (await this.probeSubstitutes()) && isSilent();
  }

  /** probeSubstitutes reports whether another node answers. Concurrent calls share their probes. */
  probeSubstitutes(): Promise<boolean> {
    return (this.#substituteProbe ??= Promise.any(this.#listSubstitutes().slice(0, maxSubstituteCount).map((endpoint) => endpoint.probeNode()))
      .then(() => true, () => false)
      .finally(() => (this.#substituteProbe = undefined)));
  }
}
