// The client of the freight service, and its generated types.

import type { Client as ServiceClient } from "@connectrpc/connect";

import type { Client } from "./client.js";
import { freightPolicies, type MethodName } from "./freightpolicy.js";
import { FreightService } from "./gen/fencetx/freight/v1/freight_pb.js";
import { addWaitToTimeout } from "./retry.js";
import { newFieldError, type MessageCheck } from "./validation.js";

export * from "./gen/fencetx/freight/v1/freight_pb.js";

/** FreightClient has one method for each method of the service. */
export type FreightClient = ServiceClient<typeof FreightService>;

/** The field of each message for which 0 is valid, so that a node cannot tell an omitted value. */
const requiredNumbers: Record<string, string> = { Payment: "amount", BerthWindow: "window", BerthQuote: "window", InventoryChange: "quantity" };

const checkRequiredNumber: MessageCheck = (path, schema, fields) => {
  const name = requiredNumbers[schema.name];
  if (name !== undefined && (fields[name] ?? undefined) === undefined && fields["kind"] !== "berth") {
    throw newFieldError(`${path}.${name}`, "is missing");
  }
};

/** createFreightClient returns a client of the freight service whose quotes have no timestamp below one that client has returned. */
export function createFreightClient(client: Client): FreightClient {
  const service = client.createServiceClient(FreightService, ({ localName }) => freightPolicies[localName as MethodName], checkRequiredNumber);
  const observeCommit = <Response extends { commitTimestamp: bigint }>(response: Response): Response => {
    client.observeTimestamp(response.commitTimestamp);
    return response;
  };
  return {
    ...service,
    book: (request, options) => service.book(request, options).then(observeCommit),
    cancel: (request, options) => service.cancel(request, options).then(observeCommit),
    amend: (request, options) => service.amend(request, options).then(observeCommit),
    reserve: (request, options) => service.reserve(request, options).then(observeCommit),
    confirm: (request, options) => service.confirm(request, options).then(observeCommit),
    commitHold: (request, options) => service.commitHold(request, options).then(observeCommit),
    adjustInventory: (request, options) => service.adjustInventory(request, options).then(observeCommit),
    readChanges: (request, options = {}) => service.readChanges(request, addWaitToTimeout(options, request.waitMs)),
    quote: async (request, options) => {
      const response = await service.quote(request, options);
      client.observeTimestamp(response.timestamp);
      return response;
    },
  };
}
