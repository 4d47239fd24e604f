// A program that ends requests in the continuation of another request's reset. Its argument is "signal" or "close".
// It prints the error codes of all requests.

import { once } from "node:events";
import { createServer, type AddressInfo, type Socket } from "node:net";

import { Client, defineProcedure } from "../src/index.js";

const frameTypes = { data: 0, headers: 1, reset: 3, settings: 4, ping: 6, windowUpdate: 8 };
const frameHeaderBytes = 9;
const prefaceBytes = 24;
const initialWindowBytes = 65_535;

function encodeFrame(type: number, flags: number, streamId: number, payload: Buffer = Buffer.alloc(0)): Buffer {
  const header = Buffer.alloc(frameHeaderBytes);
  header.writeUIntBE(payload.length, 0, 3);
  header.set([type, flags], 3);
  header.writeUInt32BE(streamId, 5);
  return Buffer.concat([header, payload]);
}

function encodeNumberFrame(type: number, streamId: number, value: number): Buffer {
  const payload = Buffer.alloc(4);
  payload.writeUInt32BE(value);
  return encodeFrame(type, 0, streamId, payload);
}

/** serveConnection waits until the client has used its window. One write then opens the windows and resets stream 1. */
function serveConnection(socket: Socket): void {
  let input = Buffer.alloc(0);
  let offset = prefaceBytes;
  let dataBytes = 0;
  socket.on("error", () => {}).write(encodeFrame(frameTypes.settings, 0, 0));
  socket.on("data", (chunk) => {
    input = Buffer.concat([input, chunk]);
    while (offset + frameHeaderBytes <= input.length && offset + frameHeaderBytes + input.readUIntBE(offset, 3) <= input.length) {
      const [type, flags] = input.subarray(offset + 3);
      const payload = input.subarray(offset + frameHeaderBytes, (offset += frameHeaderBytes + input.readUIntBE(offset, 3)));
      if ((type === frameTypes.settings || type === frameTypes.ping) && flags === 0) {
        socket.write(encodeFrame(type, 1, 0, type === frameTypes.ping ? payload : undefined));
      } else if (type === frameTypes.data && payload.length > 0 && (dataBytes += payload.length) === initialWindowBytes) {
        const updates = [0, 1].map((streamId) => encodeNumberFrame(frameTypes.windowUpdate, streamId, 1 << 20));
        socket.write(Buffer.concat([...updates, encodeNumberFrame(frameTypes.reset, 1, 2)]));
      }
    }
  });
}

const server = createServer(serveConnection).listen(0, "127.0.0.1").unref();
await once(server, "listening");
const client = new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], proxyMayRepeat: false, failureTimeoutMs: 600_000 });
const controller = new AbortController();
const runRequest = () =>
  client.runProcedure(defineProcedure<string, void>("upload"), "x".repeat(200_000), { signal: controller.signal, timeoutMs: 600_000 }).catch((error) => {
    process.argv[2] === "close" ? client.close() : controller.abort();
    return error.code;
  });
console.log(String(await Promise.all([runRequest(), runRequest(), runRequest()])));
client.close();
