import type { ClientHttp2Stream, Http2Session } from "node:http2";

import { Http2SessionManager } from "@connectrpc/connect-node";

/** The streams of a session report its error to their requests. */
function ignoreError(): void {}

/** SessionManager corrects two faults of its base class, and knows which streams a GOAWAY has refused. */
export class SessionManager extends Http2SessionManager {
  readonly #progressIntervalMs: number;
  /** The last stream ID of each session's GOAWAY, or Infinity. */
  readonly #lastStreamIds = new WeakMap<Http2Session, number>();
  /** A closed stream forgets its session. */
  readonly #sessions = new WeakMap<ClientHttp2Stream, Http2Session>();

  constructor(...[url, pingOptions, sessionOptions]: Required<ConstructorParameters<typeof Http2SessionManager>>) {
    super(url, pingOptions, sessionOptions);
    this.#progressIntervalMs = pingOptions.pingIntervalMs! / 2;
  }

  override async request(...parameters: Parameters<Http2SessionManager["request"]>): Promise<ClientHttp2Stream> {
    const stream = await super.request(...parameters);
    this.#trackSession(stream, stream.session!);
    // On a slow link, a ping queues behind a large request. The node's window updates meanwhile show that it works.
    const getReceivedBytes = () => stream.session?.destroyed === false && stream.session.socket.bytesRead;
    let receivedBytes = getReceivedBytes();
    const timer = setInterval(() => {
      if (receivedBytes !== (receivedBytes = getReceivedBytes())) {
        this.notifyResponseByteRead(stream);
      }
    }, this.#progressIntervalMs).unref();
    return stream.once("close", () => clearInterval(timer));
  }

  /** isBeyondGoaway reports whether the server has promised not to process stream (RFC 9113, 6.8). */
  isBeyondGoaway(stream: ClientHttp2Stream): boolean {
    return stream.id !== undefined && stream.id > this.#lastStreamIds.get(this.#sessions.get(stream)!)!;
  }

  #trackSession(stream: ClientHttp2Stream, session: Http2Session): void {
    this.#sessions.set(stream, session);
    if (!this.#lastStreamIds.has(session)) {
      this.#lastStreamIds.set(session, Infinity);
      session.on("goaway", (_, lastStreamId: number) => this.#lastStreamIds.set(session, lastStreamId));
      // The base class removes its listener from a destroyed session, which emits its error later. That would end the process.
      session.on("error", ignoreError);
    }
  }
}
