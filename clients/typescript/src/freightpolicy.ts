// What a repeat of each method of the freight service would do.

import { isTransientRefusal } from "./errors.js";
import type { FreightService } from "./gen/fencetx/freight/v1/freight_pb.js";
import type { RetryPolicy } from "./retry.js";

export type MethodName = keyof typeof FreightService.method;

const writePolicy: RetryPolicy = { effect: "idempotent", isUndecided: isTransientRefusal };
export const freightPolicies: Record<MethodName, RetryPolicy> = {
  book: writePolicy,
  getBooking: { effect: "none" },
  cancel: writePolicy,
  amend: writePolicy,
  reserve: writePolicy,
  confirm: writePolicy,
  quote: { effect: "none" },
  // A hold whose response is lost expires, because nobody has its ID. A rejected one commits its booking ID.
  hold: { ...writePolicy, conflictsWithRepeat: true, ordersAttempts: true },
  keepAlive: { effect: "none", runsProcedures: false },
  commitHold: { ...writePolicy, runsProcedures: false, isFinal: ({ code }) => code === "aborted" || code === "expired" },
  abortHold: { ...writePolicy, runsProcedures: false },
  adjustInventory: writePolicy,
  readChanges: { effect: "none", runsProcedures: false },
  listBookings: { effect: "none" },
  listVoyages: { effect: "none" },
  findFreeWindows: { effect: "none" },
};
