// Orders the attempts of an idempotent run without a key, so that none commits after a later one.

import { randomBytes } from "node:crypto";

import { create } from "@bufbuild/protobuf";

import type { FencetxError } from "./errors.js";
import { RunAttemptSchema, type RunAttempt } from "./gen/fencetx/v1/transaction_pb.js";

const runIdBytes = 16;

/** AttemptOrder supplies the RunAttempt of each attempt of one run. */
export class AttemptOrder {
  #runId = new Uint8Array();
  #unknownCount = 0;

  createAttempt(): RunAttempt {
    if (this.#unknownCount === 0) {
      // Until an attempt may have committed, a new ID avoids an unavailable shard.
      this.#runId = new Uint8Array(randomBytes(runIdBytes));
    }
    return create(RunAttemptSchema, { runId: this.#runId, unknownCount: this.#unknownCount });
  }

  recordFailure(error: FencetxError): void {
    if (error.code === "outcome_unknown") {
      this.#unknownCount++;
    }
  }
}
