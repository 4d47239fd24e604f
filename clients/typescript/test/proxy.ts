import { once } from "node:events";
import { constants, createServer, type Http2ServerRequest, type Http2ServerResponse } from "node:http2";
import { connect, createServer as createTcpServer, type AddressInfo, type Socket } from "node:net";
import { basename } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { encodeEnvelope } from "@connectrpc/connect/protocol";
import { setTrailerStatus } from "@connectrpc/connect/protocol-grpc";
import { trailerFlag } from "@connectrpc/connect/protocol-grpc-web";

import { KeepAliveRequestSchema, KeepAliveResponseSchema } from "../src/gen/fencetx/freight/v1/freight_pb.js";
import { ErrorSchema } from "../src/gen/fencetx/v1/error_pb.js";
import { Outcome, RenewRequestSchema, RenewResponseSchema } from "../src/gen/fencetx/v1/transaction_pb.js";

const envelopeBytes = 5;

/** encodeUnreachableResponse lists every handle of a Renew or KeepAlive request as unreachable. */
function encodeUnreachableResponse(methodName: string, request: Buffer): Uint8Array {
  if (methodName === "KeepAlive") {
    const unreachable = fromBinary(KeepAliveRequestSchema, request).holdIds.map((holdId) => ({ holdId }));
    return toBinary(KeepAliveResponseSchema, create(KeepAliveResponseSchema, { unreachable }));
  }
  const failures = fromBinary(RenewRequestSchema, request).handles.map((handle) => ({ handle, outcome: Outcome.OPEN }));
  return toBinary(RenewResponseSchema, create(RenewResponseSchema, { failures }));
}

/** FaultProxy forwards requests to a node, records them, and can discard a response after the node has run the request. */
export class FaultProxy {
  readonly requests: { methodName: string; headers: Http2ServerRequest["headers"]; body: Buffer }[] = [];
  /** The number of responses that remain to be discarded, by method name. */
  readonly dropCounts = new Map<string, number>();
  /** The code of the reset that replaces a discarded response. */
  dropCode = constants.NGHTTP2_INTERNAL_ERROR;
  /** Runs after the node has answered. */
  onAnswer = () => {};
  /** The lengths to which the bodies of the next responses are cut, by method name. */
  readonly truncatedLengths = new Map<string, number[]>();
  /** The methods whose next request is forwarded twice. */
  readonly repeatedMethods = new Set<string>();
  /** The delays of the next requests. */
  readonly delaysMs: number[] = [];
  /** Runs between the two copies of a repeated request. */
  onRepeat = async () => {};
  /** The error codes that replace the node's answers, by method name, as if a second node had refused a repeat. */
  readonly refusalCodes = new Map<string, string>();
  /** The values that replace the header Fencetx-Claim of the next requests that have it. */
  readonly claimReplacements: string[] = [];
  /** Each Renew and KeepAlive is answered as by a node that reaches no coordinator. */
  isPartitioned = false;
  /** How the next streams are refused without being forwarded. */
  readonly refusals: ("reset" | "goaway")[] = [];
  readonly #drainingSessions = new WeakSet<object>();
  readonly #server = createServer((request, response) => void this.#forwardRequest(request, response).catch(() => response.destroy()));
  #targetUrl = "";

  /** startProxy returns the proxy's URL. */
  async startProxy(targetUrl: string): Promise<string> {
    this.#targetUrl = targetUrl;
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  stopProxy(): void {
    this.#server.close();
  }

  getBodies(methodName: string): Buffer[] {
    return this.requests.filter((request) => request.methodName === methodName).map(({ body }) => body.subarray(envelopeBytes));
  }

  async #forwardRequest(request: Http2ServerRequest, response: Http2ServerResponse): Promise<void> {
    const { id = 0, session } = request.stream;
    if (session === undefined || this.#drainingSessions.has(session)) {
      return;
    }
    switch (this.refusals.shift()) {
      case "reset":
        return request.stream.close(constants.NGHTTP2_REFUSED_STREAM);
      case "goaway":
        this.#drainingSessions.add(session);
        return session.goaway(constants.NGHTTP2_NO_ERROR, id - 2);
    }
    const methodName = basename(request.url);
    const body = await buffer(request);
    this.requests.push({ methodName, headers: request.headers, body });
    if (this.isPartitioned && ["Renew", "KeepAlive"].includes(methodName)) {
      const message = encodeEnvelope(0, encodeUnreachableResponse(methodName, body.subarray(envelopeBytes)));
      response.writeHead(200, { "Content-Type": "application/grpc-web+proto" }).end(Buffer.concat([message, encodeEnvelope(trailerFlag, Buffer.from("grpc-status: 0\r\n"))]));
      return;
    }
    if (request.headers["fencetx-claim"] !== undefined && this.claimReplacements.length > 0) {
      request.headers["fencetx-claim"] = this.claimReplacements.shift();
    }
    const headers = Object.entries(request.headers).flatMap(([name, value]): [string, string][] => (/^(content-type|grpc-timeout|fencetx-)/.test(name) ? [[name, String(value)]] : []));
    const sendRequest = () => fetch(this.#targetUrl + request.url, { method: "POST", headers, body });
    if (this.delaysMs.length > 0) {
      await sleep(this.delaysMs.shift());
    }
    if (this.repeatedMethods.delete(methodName)) {
      await (await sendRequest()).arrayBuffer();
      await this.onRepeat();
    }
    const answer = await sendRequest();
    const answerBody = Buffer.from(await answer.arrayBuffer());
    this.onAnswer();
    const dropCount = this.dropCounts.get(methodName) ?? 0;
    if (dropCount > 0) {
      this.dropCounts.set(methodName, dropCount - 1);
      response.stream.close(this.dropCode);
      return;
    }
    const code = this.refusalCodes.get(methodName);
    if (code !== undefined) {
      const refusal = new ConnectError("refused", Code.Unavailable, {}, [{ desc: ErrorSchema, value: { code, message: "refused" } }]);
      const fields = new Headers({ "Content-Type": "application/grpc-web+proto", "Fencetx-Code": code });
      response.writeHead(200, Object.fromEntries(setTrailerStatus(fields, refusal))).end();
      return;
    }
    const length = this.truncatedLengths.get(methodName)?.shift();
    response.writeHead(answer.status, Object.fromEntries([...answer.headers].filter(([name]) => /^(content-type|fencetx-|grpc-)/.test(name))));
    response.end(answerBody.subarray(0, length));
  }
}

/** startSlowLink returns the URL of a TCP proxy that needs at least 5 s for 1 MiB, in each direction of each connection. */
export async function startSlowLink(targetUrl: string): Promise<string> {
  const copySlowly = async (source: Socket, destination: Socket) => {
    for await (const chunk of source as AsyncIterable<Buffer>) {
      await sleep((5000 * chunk.length) / 2 ** 20);
      destination.write(chunk);
    }
  };
  const server = createTcpServer((client) => {
    const node = connect(Number(new URL(targetUrl).port), "127.0.0.1");
    const closeSockets = () => [client.destroy(), node.destroy()];
    Promise.race([copySlowly(client, node), copySlowly(node, client)]).then(closeSockets, closeSockets);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
