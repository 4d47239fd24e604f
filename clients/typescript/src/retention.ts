// Invariant: a record with a document is freed only after storeDocuments has resolved for that document.

import { randomUUID } from "node:crypto";

import type { Client } from "./client.js";
import { FencetxError } from "./errors.js";
import { TransactionService } from "./gen/fencetx/v1/transaction_pb.js";

/** How far the cutoff of a run may be ahead of this machine's clock. */
const maxClockErrorMs = 10_000;

/** createId returns a UUIDv7. Only the record of such a request ID or idempotency key can be deleted without a tombstone. */
export function createId(): string {
  const epoch = Date.now().toString(16).padStart(12, "0");
  return `${epoch.slice(0, 8)}-${epoch.slice(8)}-7${randomUUID().slice(15)}`;
}

/** RetentionRequest describes one run of a retention rule. */
export interface RetentionRequest {
  rule: string;
  /** An older UUIDv7 that has no record fails with the reason "id_expired" from then on. That cannot be undone. Only 0 frees a record of unknown age. */
  olderThanMs: number;
  /** The rule's own input. */
  parameters?: string;
  /**
   * Required for an archived rule. It must have stored the documents durably when it resolves. After an error or a change
   * of a record, a later run passes that record's document again, and the last one is valid unless it is unconfirmed.
   */
  storeDocuments?: (documents: string[]) => Promise<void>;
}

/** RetentionSummary omits the records of a request whose response was lost. */
export interface RetentionSummary {
  deletedCount: number;
  tombstoneCount: number;
  keptCount: number;
  /** The finished records that stay because their age is unknown. */
  unknownAgeCount: number;
  /** Stored documents whose records an earlier request has freed. Each is valid only if no other run has stored its record. */
  unconfirmedDocuments: string[];
}

/** freeFinished frees the finished records of a rule, one page at a time. It needs the operator right. */
export async function freeFinished(client: Client, { rule, olderThanMs, parameters, storeDocuments }: RetentionRequest): Promise<RetentionSummary> {
  if (!Number.isSafeInteger(olderThanMs)) {
    throw new FencetxError("invalid_argument", `olderThanMs is ${olderThanMs}; expected an integer`);
  }
  const olderThan = { seconds: BigInt(olderThanMs) / 1000n, nanos: (olderThanMs % 1000) * 1_000_000 };
  const service = client.createServiceClient(TransactionService, () => ({ effect: "idempotent" }));
  const { criteria, cursors, isArchived } = await service.raiseFloor({ criteria: { rule, parameters }, olderThan, dryRun: true });
  if (isArchived !== (storeDocuments !== undefined)) {
    throw new FencetxError("invalid_argument", `rule ${rule} has isArchived=${isArchived}; exactly an archived rule needs storeDocuments`);
  }
  const excessMs = Number(criteria?.before?.seconds ?? 0) * 1000 - Date.now();
  if (excessMs > maxClockErrorMs) {
    throw new FencetxError("invalid_argument", `the cutoff is ${excessMs} ms in the future by the clock of this client, so new IDs could expire; correct the clocks`);
  }
  await service.raiseFloor({ criteria });
  const summary: RetentionSummary = { deletedCount: 0, tombstoneCount: 0, keptCount: 0, unknownAgeCount: 0, unconfirmedDocuments: [] };
  for (let cursor of cursors) {
    while (cursor !== "") {
      const page = await service.listFinished({ criteria, cursor });
      cursor = page.cursor;
      summary.unknownAgeCount += page.unknownAgeCount;
      if (page.records.length > 0) {
        await storeDocuments?.(page.records.map(({ document }) => document));
        const freed = await service.freeFinished({ criteria, tokens: page.records.map(({ token }) => token) });
        summary.deletedCount += freed.deletedCount;
        summary.tombstoneCount += freed.tombstoneCount;
        summary.keptCount += freed.keptCount + freed.changedIndexes.length;
        summary.unconfirmedDocuments.push(...freed.unconfirmedIndexes.flatMap((index) => page.records[index]?.document ?? []));
      }
    }
  }
  return summary;
}
