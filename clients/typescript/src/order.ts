/** Group has consecutive operations on one key whose order does not matter. */
interface Group {
  kind: string | undefined;
  /** Resolves once the previous group has ended. */
  start: Promise<unknown>;
  operations: Set<Promise<unknown>>;
}

/** KeyOrder runs a transaction's operations on one key in the order of their calls. Each is a request that could overtake another. */
export class KeyOrder {
  readonly #lastGroups = new Map<string, Group>();

  /** runInOrder calls send after the earlier operations on key have ended. Those of one defined kind run concurrently. */
  async runInOrder<Result>(key: string, kind: string | undefined, send: () => Promise<Result>): Promise<Result> {
    let group = this.#lastGroups.get(key);
    if (group === undefined || kind === undefined || group.kind !== kind) {
      group = { kind, start: Promise.allSettled(group?.operations ?? []), operations: new Set() };
      this.#lastGroups.set(key, group);
    }
    const operation = group.start.then(send);
    group.operations.add(operation);
    try {
      return await operation;
    } finally {
      group.operations.delete(operation);
      if (group.operations.size === 0 && this.#lastGroups.get(key) === group) {
        this.#lastGroups.delete(key);
      }
    }
  }
}
