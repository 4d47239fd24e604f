// Orders the attempts of an idempotent run without a key, or of a hold, so that none commits after a later one.

import { randomBytes } from "node:crypto";

import { create, type DescMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";

import type { FencetxError } from "./errors.js";

const runIdBytes = 16;

/** AttemptOrder supplies the field attempt of each attempt of one request. Schema has the fields runId and unknownCount. */
export class AttemptOrder<Schema extends DescMessage> {
  readonly #schema: Schema;
  #runId = new Uint8Array();
  #unknownCount = 0;

  constructor(schema: Schema) {
    this.#schema = schema;
  }

  createAttempt(): MessageShape<Schema> {
    if (this.#unknownCount === 0) {
      // Until an attempt may have committed, a new ID avoids an unavailable shard.
      this.#runId = new Uint8Array(randomBytes(runIdBytes));
    }
    return create(this.#schema, { runId: this.#runId, unknownCount: this.#unknownCount } as unknown as MessageInitShape<Schema>);
  }

  recordFailure(error: FencetxError): void {
    if (error.code === "outcome_unknown") {
      this.#unknownCount++;
    }
  }
}
