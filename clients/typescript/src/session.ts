import type { ClientHttp2Stream } from "node:http2";

import { Http2SessionManager } from "@connectrpc/connect-node";

/** The streams of a session report its error to their requests. */
function ignoreError(): void {}

/** SessionManager corrects two faults of its base class. */
export class SessionManager extends Http2SessionManager {
  readonly #progressIntervalMs: number;

  constructor(...[url, pingOptions, sessionOptions]: Required<ConstructorParameters<typeof Http2SessionManager>>) {
    super(url, pingOptions, sessionOptions);
    this.#progressIntervalMs = pingOptions.pingIntervalMs! / 2;
  }

  override async request(...parameters: Parameters<Http2SessionManager["request"]>): Promise<ClientHttp2Stream> {
    const stream = await super.request(...parameters);
    // The base class removes its listener from a destroyed session, which emits its error later. That would end the process.
    stream.session?.off("error", ignoreError).on("error", ignoreError);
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
}
