import { isMessage, type DescMessage, type DescMethodUnary, type MessageInitShape } from "@bufbuild/protobuf";
import type { UnaryResponse } from "@connectrpc/connect";

import { loadCredentials, type CredentialOptions } from "./credentials.js";
import { Endpoint, type Attempt } from "./endpoint.js";
import { FencetxError, isFencetxError, timeoutReason } from "./errors.js";
import { KeepAliveResponseSchema, QuoteRequestSchema } from "./gen/fencetx/freight/v1/freight_pb.js";
import { Outcome, RenewResponseSchema, SnapshotSchema, TransactionService } from "./gen/fencetx/v1/transaction_pb.js";
import { copyRequest } from "./validation.js";

/** ClientOptions describe how to reach a cluster. */
export interface ClientOptions extends CredentialOptions {
  /** The client URLs of nodes of one cluster, in order of preference. */
  urls: readonly string[];
  /** A node has failed if it answers no ping for this long. The default is 2,000. */
  failureTimeoutMs?: number;
  /** Whether a proxy may repeat a request without a mark. The default is true for a URL that an HTTP proxy serves. */
  proxyMayRepeat?: boolean;
}

/** A node refuses a request whose header names another instance of the cluster. It answers any other with its own. */
const instanceHeader = "Fencetx-Instance";
const anyInstance = "0";
const generationHeader = "Fencetx-Generation";
/** A cluster with a removed node sends a number that grows with each addition and removal. */
const membershipHeader = "Fencetx-Membership";
const describeTimeoutMs = 10_000;
const mayRepeatHeader = "Fencetx-May-Repeat";
/** A larger burst in one task of the event loop would delay pings and renewals. */
const maxStartsPerTask = 64;

/** hasUnreachableCoordinator reports whether message is a renewal that another node may be able to complete. */
function hasUnreachableCoordinator(message: unknown): boolean {
  if (isMessage(message, RenewResponseSchema)) {
    return message.failures.some(({ outcome }) => outcome === Outcome.OPEN);
  }
  return isMessage(message, KeepAliveResponseSchema) && message.unreachable.length > 0;
}

/** raiseMinTimestamp returns a copy of request if that is a snapshot without a maximum staleness, whose bound is below minTimestamp. */
function raiseMinTimestamp<Request extends object>(request: Request, minTimestamp: bigint): Request {
  const bounds: unknown = "snapshot" in request ? request.snapshot : request;
  if (!(isMessage(bounds, SnapshotSchema) || isMessage(bounds, QuoteRequestSchema)) || bounds.maxStalenessMs !== 0 || bounds.minTimestamp >= minTimestamp) {
    return request;
  }
  return "snapshot" in request ? { ...request, snapshot: { ...bounds, minTimestamp } } : { ...request, minTimestamp };
}

function sortByPreference(endpoints: Endpoint[]): Endpoint[] {
  const now = performance.now();
  return endpoints.toSorted((left, right) => left.checkBackoff(now) - right.checkBackoff(now));
}

/** Channel sends each request to the most preferred node that works. No node receives a request twice. */
export class Channel {
  readonly #endpoints: Endpoint[];
  readonly #spareEndpoints: Endpoint[];
  readonly #proxyMayRepeat: boolean | undefined;
  /** The requests that have started in the current task, or that wait in #startQueue. */
  #startCount = 0;
  readonly #startQueue: (() => void)[] = [];
  #isClosed = false;
  #latestTimestamp = 0n;
  /** The counter of the generation of #latestTimestamp. A forced recovery starts another, and may set the clock back. */
  #generation = 0;
  /** That of the first successful response. Timestamps and handles are valid only there. */
  #instance: string | null = null;
  /** The origins of removed nodes, as of the value #membership of membershipHeader. */
  #removedOrigins = new Set<string>();
  #membership = 0;
  #isReadingMembership = false;

  constructor({ urls, failureTimeoutMs = 2000, proxyMayRepeat, token, tokenFile, caFile }: ClientOptions) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url) && URL.canParse(url))) {
      throw new FencetxError("invalid_argument", `urls is ${JSON.stringify(urls)}; expected at least one URL, each with the scheme http or https`);
    }
    if (!(failureTimeoutMs > 0)) {
      throw new FencetxError("invalid_argument", `failureTimeoutMs is ${failureTimeoutMs}; expected a positive number`);
    }
    if (proxyMayRepeat !== undefined && typeof proxyMayRepeat !== "boolean") {
      throw new FencetxError("invalid_argument", `proxyMayRepeat has the type ${typeof proxyMayRepeat}; expected a boolean`);
    }
    const targets = urls.map((url) => [url, url.startsWith("https:") ? loadCredentials({ token, tokenFile, caFile }) : {}] as const);
    const createEndpoints = () => {
      const listOthers = (index: number) => (this.#isClosed ? [] : sortByPreference(this.#excludeRemovedNodes(endpoints).filter((other) => other !== endpoints[index])));
      const endpoints: Endpoint[] = targets.map((target, index) => new Endpoint(...target, failureTimeoutMs, () => listOthers(index)));
      return endpoints;
    };
    this.#endpoints = createEndpoints();
    this.#spareEndpoints = createEndpoints();
    this.#proxyMayRepeat = proxyMayRepeat;
  }

  /**
   * sendRequest rejects with a FencetxError, which has the code "outcome_unknown" if the response was lost. If a proxy
   * may repeat the request and sendProxied is defined, it sends nothing, and returns the result of sendProxied.
   */
  async sendRequest<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    input: MessageInitShape<I>,
    attempt: Attempt,
    sendProxied?: () => Promise<UnaryResponse<I, O>>,
  ): Promise<UnaryResponse<I, O>> {
    const original = copyRequest(method.input, input);
    const generation = this.#generation;
    const request = raiseMinTimestamp(original, this.#latestTimestamp);
    const queueTime = performance.now();
    const start = ["renew", "keepAlive"].includes(method.localName) ? undefined : this.#scheduleStart();
    if (start !== undefined) {
      await start;
      attempt = { ...attempt, timeoutMs: Math.ceil(attempt.timeoutMs - (performance.now() - queueTime)) };
      if (attempt.timeoutMs <= 0) {
        throw new FencetxError("canceled", "timeoutMs ended while earlier requests were being sent", { reason: timeoutReason });
      }
    }
    const now = performance.now();
    this.#checkActive(attempt);
    const endpoints = sortByPreference(this.#excludeRemovedNodes(attempt.usesSpareConnection ? this.#spareEndpoints : this.#endpoints));
    const getRemainingAttempt = () => ({ ...attempt, timeoutMs: Math.max(Math.ceil(attempt.timeoutMs - (performance.now() - now)), 1) });
    let lastError: unknown;
    for (const endpoint of endpoints) {
      this.#checkActive(attempt);
      let isSent = false;
      try {
        const transport = await endpoint.acquireConnection(getRemainingAttempt());
        this.#checkActive(attempt);
        isSent = true;
        const headers = new Headers(attempt.headers);
        headers.set(instanceHeader, this.#instance ?? anyInstance);
        if (this.#proxyMayRepeat === false) {
          headers.set(mayRepeatHeader, "false");
        } else if (this.#proxyMayRepeat || transport.isProxied) {
          if (sendProxied !== undefined) {
            // Without an await, the catch block does not apply to it.
            return sendProxied();
          }
          headers.set(mayRepeatHeader, "true");
        }
        const response = await endpoint.sendRequest(transport, method, request, { ...getRemainingAttempt(), headers });
        this.#instance ??= response.header.get(instanceHeader);
        this.#setGeneration(Number(response.header.get(generationHeader) ?? this.#generation));
        this.#followMembership(endpoint, response.header);
        if (hasUnreachableCoordinator(response.message)) {
          endpoint.startBackoff();
        }
        return response;
      } catch (error) {
        // A node that a recovery has left out refuses requests with its earlier generation.
        this.#setGeneration(Math.max(this.#generation, error instanceof FencetxError ? Number(error.metadata.get(generationHeader)) : 0));
        if (error instanceof FencetxError) {
          this.#followMembership(endpoint, error.metadata);
        }
        const remainingMs = Math.ceil(attempt.timeoutMs - (performance.now() - now));
        if (request !== original && this.#generation > generation && remainingMs > 0) {
          return this.sendRequest(method, original, { ...attempt, timeoutMs: remainingMs }, sendProxied);
        }
        // Such a request has not run, and the next node may belong to the right instance.
        isSent &&= !isFencetxError(error, "unauthenticated", "cluster_replaced");
        if (!attempt.signal?.aborted && (!isSent || isFencetxError(error, "unavailable") || isFencetxError(error, "outcome_unknown"))) {
          endpoint.startBackoff();
        }
        if (isSent || performance.now() - now >= attempt.timeoutMs) {
          throw error;
        }
        lastError = error;
      }
    }
    throw lastError;
  }

  /** observeTimestamp records a commit or snapshot that later snapshots must include, also at another node. */
  observeTimestamp(timestamp: bigint): void {
    this.#latestTimestamp = this.raiseTimestamp(timestamp);
  }

  /** raiseTimestamp returns the maximum of timestamp and the observed timestamps. */
  raiseTimestamp(timestamp = 0n): bigint {
    return timestamp > this.#latestTimestamp ? timestamp : this.#latestTimestamp;
  }

  /** closeConnections fails pending and later requests. */
  closeConnections(): void {
    this.#isClosed = true;
    for (const endpoint of [...this.#endpoints, ...this.#spareEndpoints]) {
      endpoint.closeConnection();
    }
  }

  #setGeneration(generation: number): void {
    if (generation !== this.#generation && Number.isSafeInteger(generation)) {
      this.#generation = generation;
      this.#latestTimestamp = 0n;
      // A forced recovery can lose a change of the members.
      this.#membership = 0;
    }
  }

  /**
   * #excludeRemovedNodes keeps the token from a removed node, whose certificate stays valid. It returns all endpoints if no
   * other remains, because the client could not learn that a new member has taken an address.
   */
  #excludeRemovedNodes(endpoints: Endpoint[]): Endpoint[] {
    const members = this.#removedOrigins.size === 0 ? endpoints : endpoints.filter(({ origin }) => !this.#removedOrigins.has(origin));
    return members.length > 0 ? members : endpoints;
  }

  /** #followMembership reads the removed nodes from endpoint in the background, if its response header has news of them. */
  #followMembership(endpoint: Endpoint, header: Headers): void {
    const membership = Number(header.get(membershipHeader));
    if (membership > this.#membership && !this.#isReadingMembership && !this.#isClosed && this.#endpoints.length > 1) {
      this.#isReadingMembership = true;
      // After a failure, the next response starts another attempt.
      void this.#readRemovedNodes(endpoint, membership).catch(() => {}).finally(() => (this.#isReadingMembership = false));
    }
  }

  async #readRemovedNodes(endpoint: Endpoint, membership: number): Promise<void> {
    const attempt = { timeoutMs: describeTimeoutMs, headers: { [instanceHeader]: this.#instance ?? anyInstance } };
    const connection = await endpoint.acquireConnection(attempt);
    this.#checkActive(attempt);
    const { message } = await endpoint.sendRequest(connection, TransactionService.method.describeCluster, {}, attempt);
    this.#removedOrigins = new Set(message.removedUrls.map((url) => new URL(url).origin));
    this.#membership = membership;
  }

  /** #scheduleStart returns undefined if a request may start in the current task, and otherwise a promise of its start. */
  #scheduleStart(): Promise<void> | undefined {
    if (this.#startCount++ === 0) {
      setImmediate(() => this.#startQueuedRequests());
    }
    return this.#startCount <= maxStartsPerTask ? undefined : new Promise((resolve) => this.#startQueue.push(resolve));
  }

  #startQueuedRequests(): void {
    const starts = this.#startQueue.splice(0, maxStartsPerTask);
    this.#startCount = starts.length + this.#startQueue.length;
    starts.forEach((startRequest) => startRequest());
    if (starts.length > 0) {
      setImmediate(() => this.#startQueuedRequests());
    }
  }

  #checkActive({ signal }: Attempt): void {
    if (this.#isClosed || signal?.aborted) {
      throw new FencetxError("canceled", this.#isClosed ? "the client is closed" : "signal is aborted", { cause: signal?.reason });
    }
  }
}
