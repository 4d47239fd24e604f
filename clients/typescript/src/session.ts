import type { ClientHttp2Stream, Http2Session } from "node:http2";

import { Http2SessionManager } from "@connectrpc/connect-node";

/** The streams of a session report its error to their requests. */
function ignoreError(): void {}

/**
 * deferReset makes Connect's reset of stream act in a later task. Node.js runs continuations inside the callback in which nghttp2
 * closes another stream. A reset from there can enter a native loop that never ends, and allocates without a bound.
 */
function deferReset(stream: ClientHttp2Stream): void {
  const closeStream = stream.close.bind(stream);
  stream.close = (code, callback) => {
    if (callback === undefined) {
      // Only Connect passes a callback. Node.js calls close after the loss of the socket, and the request fails only if code is set at once.
      return closeStream(code);
    }
    setImmediate(() => {
      closeStream(code, callback);
      // A closed stream otherwise keeps its unsent body for ever, if the node has answered without reading that.
      stream.destroy();
    });
  };
}

/** A node's client port advertises these HTTP/2 settings, in every release. A proxy advertises its own. */
const nodeSettings = { maxConcurrentStreams: 4096, maxHeaderListSize: 65_856 };

/** SessionManager corrects faults of its base class and of Node.js, and knows its peer and the streams that a GOAWAY has refused. */
export class SessionManager extends Http2SessionManager {
  /** The latest session's peer is an HTTP proxy, and not a node. It is valid once identifyPeer has succeeded. */
  isProxied = true;
  /** When bytes last arrived beside a pending request, on the clock of performance.now. */
  progressTime = -Infinity;
  /** The duration of the first ping. It is valid once identifyPeer has succeeded. */
  roundTripMs = 0;
  #identification: Promise<boolean> | undefined;
  readonly #progressIntervalMs: number;
  /** The last stream ID of each session's GOAWAY, or Infinity. */
  readonly #lastStreamIds = new WeakMap<Http2Session, number>();
  /** A closed stream forgets its session. */
  readonly #sessions = new WeakMap<ClientHttp2Stream, Http2Session>();

  constructor(...[url, pingOptions, sessionOptions]: Required<ConstructorParameters<typeof Http2SessionManager>>) {
    super(url, pingOptions, sessionOptions);
    this.#progressIntervalMs = pingOptions.pingIntervalMs! / 2;
  }

  /** identifyPeer follows a successful connect, and returns false if the connection fails first. */
  identifyPeer(): Promise<boolean> {
    return (this.#identification ??= new Promise<boolean>((resolve) => {
      // The peer's settings precede its answer to a ping.
      const session = this.#getSession()!;
      const startTime = performance.now();
      this.#trackSession(session);
      session.ping((error) => {
        this.roundTripMs = performance.now() - startTime;
        this.#readSettings(session);
        resolve(error === null);
      });
    }).catch(() => false));
  }

  /** sendPing resolves at the peer's answer, and rejects if the session ends first. */
  sendPing(): Promise<void> {
    return new Promise((resolve, reject) => this.#getSession()!.ping((error) => (error ? reject(error) : resolve())));
  }

  /** getReceivedBytes returns undefined without a session. */
  getReceivedBytes(): number | undefined {
    const session = this.#getSession();
    return session?.destroyed === false ? session.socket.bytesRead : undefined;
  }

  /** The base class has no accessor for its session. */
  #getSession(): Http2Session | undefined {
    return (this as unknown as { s: { conn?: Http2Session } }).s.conn;
  }

  #readSettings({ remoteSettings }: Http2Session): void {
    this.isProxied = remoteSettings.maxConcurrentStreams !== nodeSettings.maxConcurrentStreams || remoteSettings.maxHeaderListSize !== nodeSettings.maxHeaderListSize;
  }

  override async request(...parameters: Parameters<Http2SessionManager["request"]>): Promise<ClientHttp2Stream> {
    const stream = await super.request(...parameters);
    deferReset(stream);
    this.#sessions.set(stream, stream.session!);
    this.#trackSession(stream.session!);
    // On a slow link, a ping queues behind a large request. The node's window updates meanwhile show that it works.
    const getReceivedBytes = () => stream.session?.destroyed === false && stream.session.socket.bytesRead;
    let receivedBytes = getReceivedBytes();
    const timer = setInterval(() => {
      if (receivedBytes !== (receivedBytes = getReceivedBytes())) {
        this.progressTime = performance.now();
        this.notifyResponseByteRead(stream);
      }
    }, this.#progressIntervalMs).unref();
    return stream.once("close", () => clearInterval(timer));
  }

  /** abort acts in a later task, because it resets the streams, like the function deferReset. */
  override abort(reason?: Error): void {
    setImmediate(() => super.abort(reason));
  }

  /** isBeyondGoaway reports whether the server has promised not to process stream (RFC 9113, 6.8). */
  isBeyondGoaway(stream: ClientHttp2Stream): boolean {
    return stream.id !== undefined && stream.id > this.#lastStreamIds.get(this.#sessions.get(stream)!)!;
  }

  #trackSession(session: Http2Session): void {
    if (!this.#lastStreamIds.has(session)) {
      this.#lastStreamIds.set(session, Infinity);
      session.on("remoteSettings", () => this.#readSettings(session));
      session.on("goaway", (_, lastStreamId: number) => this.#lastStreamIds.set(session, lastStreamId));
      // The base class removes its listener from a destroyed session, which emits its error later. That would end the process.
      session.on("error", ignoreError);
      // The base class destroys a session whose ping is answered late, even if other bytes have arrived meanwhile. Its timer detects silence.
      const sendPing = session.ping.bind(session);
      Object.assign(session, { ping: (onAnswer: (error: Error | null, durationMs: number) => void) => sendPing((error) => onAnswer(error, 0)) });
    }
  }
}
