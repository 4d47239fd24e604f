// The client of fencetx. docs/guides/typescript.md describes it.

export type { ClientOptions } from "./channel.js";
export { Client, type RunOptions, type SnapshotOptions, type TransactionOptions, type TransactionState } from "./client.js";
export type { CredentialOptions } from "./credentials.js";
export { FencetxError, isFencetxError, type ErrorCode, type RetryClass } from "./errors.js";
export { decodeEvent, defineTopic, type FeedOptions, type Topic } from "./feed.js";
export { bytesCodec, createJsonCodec, createProtobufCodec, defineProcedure, type Codec, type Procedure } from "./procedure.js";
export type { Lookup, PageSelection, Range } from "./query.js";
export { createId, freeFinished, type RetentionRequest, type RetentionSummary } from "./retention.js";
export type { RetryOptions, RetryPolicy } from "./retry.js";
export type { AddOptions, Alternative, CallOptions, Key, LockOptions, ReadOptions, Transaction, TryResult } from "./transaction.js";
