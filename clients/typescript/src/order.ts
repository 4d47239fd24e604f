import { waitForStart, type RetryOptions } from "./retry.js";

/**
 * AccessKind is equal for operations that may run concurrently, unless it is "write". Adds of one sign and the same bounds
 * commute once the first has left the counter within those bounds: all succeed in any order, or the transaction fails.
 */
export type AccessKind = "read" | "write" | `add ${string}`;

/** Group has consecutive operations on one key whose order cannot change what commits. */
interface Group {
  kind: AccessKind;
  isConcurrent: boolean;
  /** Resolves once the previous group has ended, if there is one. */
  start: Promise<unknown> | undefined;
  operations: Set<Promise<unknown>>;
}

/** KeyOrder runs a transaction's operations on one key in the order of their calls. Each is a request that could overtake another. */
export class KeyOrder {
  readonly #lastGroups = new Map<string, Group>();

  /** runInOrder calls send after the earlier operations on key have ended. Those of one Group run concurrently. */
  runInOrder<Result>(key: string, kind: AccessKind, options: RetryOptions, send: (remaining: RetryOptions) => Promise<Result>): Promise<Result> {
    const previous = this.#lastGroups.get(key);
    const isSameKind = previous?.kind === kind;
    const isConcurrent = kind === "read" || (kind !== "write" && isSameKind);
    const group: Group = isSameKind && previous.isConcurrent
      ? previous
      : { kind, isConcurrent, start: previous && Promise.allSettled(previous.operations), operations: new Set() };
    this.#lastGroups.set(key, group);
    const start = group.start && waitForStart(group.start, options, "an earlier operation on the record");
    const operation = start ? start.then(send) : send(options);
    // After a cancelled wait, later operations still follow the previous group.
    const end = Promise.allSettled([group.start, operation]).then(() => {
      group.operations.delete(end);
      if (group.operations.size === 0 && this.#lastGroups.get(key) === group) {
        this.#lastGroups.delete(key);
      }
    });
    group.operations.add(end);
    return operation;
  }
}
