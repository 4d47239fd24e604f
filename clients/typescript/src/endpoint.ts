// One node's HTTP/2 connection. Invariant: a request is sent only after openConnection has succeeded,
// so a failure of openConnection proves that the request did not run.

import type { ClientHttp2Stream } from "node:http2";

import type { DescMessage, DescMethodUnary, MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError, type Transport, type UnaryResponse } from "@connectrpc/connect";
import { createGrpcWebTransport } from "@connectrpc/connect-node";

import type { Credentials } from "./credentials.js";
import { decodeDetail, FencetxError, timeoutReason } from "./errors.js";
import { ErrorSchema } from "./gen/fencetx/v1/error_pb.js";
import { SessionManager } from "./session.js";
import { describeNodeLoss } from "./nodeloss.js";
import { waitForFirst, watchSignal } from "./signal.js";
import { connectSuspicionMs, SilenceWatch } from "./silence.js";

/** The client outwaits the node's timeout by this much, so that a timeout usually has a known outcome. */
export const responseGraceMs = 250;

/** After a node's failure, other nodes are preferred for this long, and then until it has answered a ping. */
const endpointBackoffMs = 5000;
/** Node.js resets streams once a session buffers more than this, by default 10. The node's budget is the real limit. */
const maxSessionMegabytes = 1 << 20;
/** Pings queue behind a slow upload, and by default Node.js fails the eleventh. */
const maxOutstandingPings = 1000;
/** After this many immediate repeats of a refused stream, the caller's retries apply a backoff. */
const maxResendCount = 3;

/** Attempt limits one request. */
export interface Attempt {
  timeoutMs: number;
  signal?: AbortSignal;
  /** Selects a second connection, on which no large request delays this one. */
  usesSpareConnection?: boolean;
  /** The caller repeats the request if its response is lost, so it may leave a silent node early. */
  isRepeatable?: boolean;
  headers?: ConstructorParameters<typeof Headers>[0];
}

/** Endpoint is the client port of one node. */
export class Endpoint {
  readonly url: string;
  /** The scheme, host and port of url, in their normal form. */
  readonly origin: string;
  readonly #credentials: Credentials;
  readonly #pingIntervalMs: number;
  readonly #pingTimeoutMs: number;
  #connection: SessionManager | undefined;
  /** A first connect that continues after the failure timeout, which a slow resolver or handshake would always exceed. */
  #overdueConnection: SessionManager | undefined;
  readonly #openedConnections = new WeakSet<SessionManager>();
  readonly #silenceWatch: SilenceWatch;
  /** The end of the backoff on the clock of performance.now, or 0 without one. */
  #backoffDeadline = 0;
  #isProbing = false;

  /** listSubstitutes returns the endpoints that would get this one's requests. */
  constructor(url: string, credentials: Credentials, failureTimeoutMs: number, listSubstitutes: () => Endpoint[]) {
    this.#silenceWatch = new SilenceWatch(listSubstitutes, () => this.startBackoff());
    this.url = url;
    this.origin = new URL(url).origin;
    this.#credentials = credentials;
    this.#pingIntervalMs = failureTimeoutMs / 4;
    this.#pingTimeoutMs = failureTimeoutMs - this.#pingIntervalMs;
  }

  /** startBackoff makes requests prefer the other nodes. */
  startBackoff(): void {
    this.#backoffDeadline = performance.now() + endpointBackoffMs;
  }

  /** checkBackoff returns a key by which preferred endpoints sort first. It starts the probe that ends an elapsed backoff. */
  checkBackoff(now: number): number {
    const deadline = this.#backoffDeadline;
    if (deadline !== 0 && deadline <= now && !this.#isProbing) {
      this.#isProbing = true;
      const endBackoff = () => (this.#backoffDeadline = this.#backoffDeadline === deadline ? 0 : this.#backoffDeadline);
      void this.probeNode().then(endBackoff, () => this.startBackoff()).finally(() => (this.#isProbing = false));
    }
    return deadline;
  }

  /** acquireConnection is openConnection for a request. It rejects as soon as attempt ends, or this node is silent while another answers. */
  async acquireConnection({ timeoutMs, signal }: Attempt): Promise<SessionManager> {
    const deadline = performance.now() + timeoutMs;
    let isSettled = false;
    const connection = this.openConnection(timeoutMs).finally(() => (isSettled = true));
    let event = await waitForFirst(Math.min(connectSuspicionMs, timeoutMs), signal, connection);
    if (event === "timeout" && timeoutMs > connectSuspicionMs) {
      const substitute = this.#silenceWatch.probeSubstitutes().then((hasSubstitute) => (hasSubstitute ? undefined : connection));
      event = await waitForFirst(deadline - performance.now(), signal, Promise.race([connection, substitute]));
    }
    if (isSettled) {
      return connection;
    }
    if (event === "signal") {
      throw new FencetxError("canceled", "signal is aborted", { cause: signal?.reason });
    }
    const problem = event === "timeout" ? `no answer in ${timeoutMs} ms` : "the node is silent, while another answers";
    throw new FencetxError("unavailable", `connect to ${this.url}: ${problem}`, { reason: event === "timeout" ? timeoutReason : "" });
  }

  /** probeNode rejects unless the node answers a ping. */
  async probeNode(): Promise<void> {
    const answer = (await this.openConnection(this.#pingTimeoutMs)).sendPing();
    if ((await waitForFirst(this.#pingTimeoutMs, undefined, answer)) === "timeout") {
      throw new FencetxError("unavailable", `${this.url} has answered no ping in ${this.#pingTimeoutMs} ms`);
    }
    await answer;
  }

  /** openConnection connects, or pings a connection that has been idle. After a timeout, a connect continues up to timeoutMs. */
  async openConnection(timeoutMs: number): Promise<SessionManager> {
    const connection = (this.#connection ??= this.#createConnection());
    const startTime = performance.now();
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<"timeout">((resolve) => (timer = setTimeout(resolve, this.#pingTimeoutMs, "timeout")));
    const connected = connection.connect().then(async (state) => (state === "error" || (await connection.identifyPeer()) ? state : "error"));
    const state = await Promise.race([connected, timeout]);
    clearTimeout(timer);
    if (state === "open" || state === "idle") {
      this.#openedConnections.add(connection);
      return connection;
    }
    if (state === "timeout" && connection.progressTime > startTime) {
      // The ping queues behind a large message, which closing would lose.
      throw new FencetxError("overloaded", `the connection to ${this.url} is busy with other requests`);
    }
    const cause = connection.error();
    const message = state === "timeout" ? `no answer in ${this.#pingTimeoutMs} ms` : ConnectError.from(cause ?? "the connection has closed").rawMessage;
    if (this.#connection === connection) {
      this.#connection = undefined;
      if (state === "timeout" && !this.#openedConnections.has(connection) && this.#overdueConnection === undefined) {
        void this.#continueConnect(connection, connected, timeoutMs - (performance.now() - startTime));
      } else {
        abortConnection(connection);
      }
    }
    throw new FencetxError(isCertificateError(cause) ? "unauthenticated" : "unavailable", `connect to ${this.url}: ${message}`, { cause });
  }

  /** closeConnection fails the pending requests. */
  closeConnection(): void {
    [this.#connection, this.#overdueConnection].forEach(abortConnection);
    this.#connection = this.#overdueConnection = undefined;
  }

  /** #continueConnect adopts connection if it opens within timeoutMs, and before any later one. */
  async #continueConnect(connection: SessionManager, connected: Promise<string>, timeoutMs: number): Promise<void> {
    this.#overdueConnection = connection;
    const isOpen = (await waitForFirst(Math.max(timeoutMs, 0), undefined, connected)) === "promise" && (await connected) !== "error";
    if (this.#overdueConnection !== connection) {
      return;
    }
    this.#overdueConnection = undefined;
    if (isOpen && !(this.#connection && this.#openedConnections.has(this.#connection))) {
      abortConnection(this.#connection);
      this.#openedConnections.add(connection);
      this.#connection = connection;
    } else {
      abortConnection(connection);
    }
  }

  /** sendRequest sends input on connection, which openConnection returned. It repeats only a stream that the server has not processed. */
  async sendRequest<I extends DescMessage, O extends DescMessage>(
    connection: SessionManager,
    method: DescMethodUnary<I, O>,
    input: MessageInitShape<I>,
    attempt: Attempt,
  ): Promise<UnaryResponse<I, O>> {
    const headers = new Headers(attempt.headers);
    headers.set("Grpc-Timeout", formatTimeout(attempt.timeoutMs));
    if (this.#credentials.token !== undefined) {
      headers.set("Authorization", `Bearer ${this.#credentials.token}`);
    }
    // Connect rejects with the reason of its signal, so that of the caller's could pass for the node's answer.
    const controller = new AbortController();
    const endWatch = watchSignal(attempt.signal, () => controller.abort("signal is aborted"));
    const timeoutMessage = `no response in ${attempt.timeoutMs} ms`;
    const timer = setTimeout(() => controller.abort(timeoutMessage), attempt.timeoutMs + responseGraceMs);
    const abandon = attempt.isRepeatable ? () => controller.abort("the node is silent, while another answers") : undefined;
    const endSilenceWatch = this.#silenceWatch.watchRequest({ connection, abandon });
    const description = `${method.name} at ${this.url}`;
    try {
      for (let resendCount = 0; resendCount <= maxResendCount; resendCount++) {
        const streams: ClientHttp2Stream[] = [];
        try {
          return await this.#createTransport(connection, streams).unary(method, controller.signal, undefined, headers, input);
        } catch (error) {
          // REFUSED_STREAM alone proves nothing: HAProxy also sends it for a request that it has forwarded.
          if (!streams.some((stream) => connection.isBeyondGoaway(stream))) {
            const failure = decodeError(ConnectError.from(error), description, controller.signal.reason === timeoutMessage);
            // A silent node, which misses a ping, is cut off or has lost its machine. The request has caused neither.
            if (failure.code === "outcome_unknown" && !failure.metadata.has("Content-Type") && !controller.signal.aborted && !failure.message.includes("PING")) {
              failure.message += describeNodeLoss(this.url);
            }
            throw failure;
          }
        }
      }
      throw new FencetxError("overloaded", `${description}: ${maxResendCount + 1} connections have refused the stream`);
    } finally {
      clearTimeout(timer);
      endWatch();
      endSilenceWatch();
    }
  }

  /** #createTransport returns a transport that appends each of its streams to streams. */
  #createTransport(connection: SessionManager, streams: ClientHttp2Stream[]): Transport {
    const request: SessionManager["request"] = async (...parameters) => {
      streams.push(await connection.request(...parameters));
      return streams.at(-1)!;
    };
    const sessionManager = { authority: connection.authority, request, notifyResponseByteRead: connection.notifyResponseByteRead.bind(connection) };
    // A unary response of the Connect protocol has no end marker, so a truncated one can decode as another message.
    return createGrpcWebTransport({ httpVersion: "2", baseUrl: this.url, sessionManager });
  }

  #createConnection(): SessionManager {
    const pingOptions = { pingIntervalMs: this.#pingIntervalMs, pingTimeoutMs: this.#pingTimeoutMs };
    return new SessionManager(this.url, pingOptions, { ca: this.#credentials.ca, maxSessionMemory: maxSessionMegabytes, maxOutstandingPings });
  }
}

function abortConnection(connection: SessionManager | undefined): void {
  // With its default reason, abort can leave a pending connect of the manager in a busy loop.
  connection?.abort(new Error("the client closed the connection"));
}

/** formatTimeout returns at most eight digits and a unit. */
function formatTimeout(timeoutMs: number): string {
  return timeoutMs < 1e8 ? `${timeoutMs}m` : `${Math.floor(timeoutMs / 1000)}S`;
}

function isCertificateError(error: unknown): boolean {
  return error instanceof Error && (/CERT|UNABLE_TO_VERIFY/.test(String((error as NodeJS.ErrnoException).code)) || isCertificateError(error.cause));
}

/** decodeError gives an error without a detail an unknown outcome, unless it proves that the handler did not run. */
function decodeError(error: ConnectError, description: string, isTimeout: boolean): FencetxError {
  const [detail] = error.findDetails(ErrorSchema);
  if (detail !== undefined) {
    return decodeDetail(detail, error.metadata);
  }
  const message = `${description}: ${error.rawMessage}`;
  const reason = isTimeout || error.code === Code.DeadlineExceeded ? timeoutReason : "";
  const options = { reason, metadata: error.metadata, cause: error };
  if (error.metadata.has("Content-Type")) {
    switch (error.code) {
      case Code.Unauthenticated:
        return new FencetxError("unauthenticated", message, options);
      case Code.PermissionDenied:
        return new FencetxError("permission_denied", message, options);
      case Code.Unimplemented:
      case Code.InvalidArgument:
      case Code.ResourceExhausted:
        return new FencetxError("invalid_argument", message, options);
    }
  }
  return new FencetxError("outcome_unknown", message, options);
}
