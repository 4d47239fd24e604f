import { FencetxError } from "./errors.js";
import type { Event } from "./gen/fencetx/v1/transaction_pb.js";
import { createJsonCodec, type Codec } from "./procedure.js";
import type { RetryOptions } from "./retry.js";

/** Topic declares a kind of event that the nodes registered with Topic.Register. */
export interface Topic<Value> {
  readonly name: string;
  readonly codec: Codec<Value>;
}

/** FeedOptions select a page of the change feed. */
export interface FeedOptions extends RetryOptions {
  /** That of the previous page. Without it, the page starts after afterTimestamp, or else at the oldest retained change. */
  cursor?: string;
  afterTimestamp?: bigint;
  /** Selects the events whose keys hash to this partition, from 0, of partitionCount. */
  partition?: number;
  partitionCount?: number;
  /** Bounds the events of the page, but a transaction is never split. The default is 1,000. */
  limit?: number;
  /** How long the node waits for a change before it returns an empty page. */
  waitMs?: number;
}

/** defineTopic declares the topic called name. Its codec is JSON by default. */
export function defineTopic<Value>(name: string, codec = createJsonCodec<Value>()): Topic<Value> {
  return { name, codec };
}

/** decodeEvent returns the value of an event of topic. */
export function decodeEvent<Value>(topic: Topic<Value>, event: Event): Value {
  if (event.topic !== topic.name) {
    throw new FencetxError("invalid_argument", `event has topic "${event.topic}"; expected "${topic.name}"`);
  }
  return topic.codec.decodeValue(event.value);
}
