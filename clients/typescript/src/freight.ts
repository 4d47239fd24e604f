// The client of the freight service, and its generated types.

import type { Client as ServiceClient } from "@connectrpc/connect";

import type { Client } from "./client.js";
import { FreightService } from "./gen/fencetx/freight/v1/freight_pb.js";
import type { RetryPolicy } from "./retry.js";

export * from "./gen/fencetx/freight/v1/freight_pb.js";

/** FreightClient has one method for each method of the service. */
export type FreightClient = ServiceClient<typeof FreightService>;

type MethodName = keyof typeof FreightService.method;

const policies: Record<MethodName, RetryPolicy> = {
  book: { effect: "idempotent" },
  getBooking: { effect: "none" },
  cancel: { effect: "idempotent" },
  quote: { effect: "none" },
  // A hold whose response is lost expires, because nobody has its ID.
  hold: { effect: "none" },
  keepAlive: { effect: "none" },
  commitHold: { effect: "idempotent", isFinal: ({ code }) => code === "aborted" || code === "expired" },
  abortHold: { effect: "idempotent" },
  adjustInventory: { effect: "idempotent" },
};

/** createFreightClient returns a client of the freight service whose quotes have no timestamp below one that client has returned. */
export function createFreightClient(client: Client): FreightClient {
  const service = client.createServiceClient(FreightService, ({ localName }) => policies[localName as MethodName]);
  const observeCommit = <Response extends { commitTimestamp: bigint }>(response: Response): Response => {
    client.observeTimestamp(response.commitTimestamp);
    return response;
  };
  return {
    ...service,
    book: (request, options) => service.book(request, options).then(observeCommit),
    cancel: (request, options) => service.cancel(request, options).then(observeCommit),
    commitHold: (request, options) => service.commitHold(request, options).then(observeCommit),
    adjustInventory: (request, options) => service.adjustInventory(request, options).then(observeCommit),
    quote: async (request, options) => {
      const response = await service.quote({ ...request, minTimestamp: client.getMinTimestamp(request) }, options);
      client.observeTimestamp(response.timestamp);
      return response;
    },
  };
}
