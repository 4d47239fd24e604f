// Detects that the application's code reads an error.

const errorPropertyNames = ["code", "reason", "retryClass", "name", "message"];
/** The listeners for the next read of each error, by key. */
const unreadErrors = new WeakMap<object, Map<unknown, () => void>>();
/** Reads do not count while matchError runs its predicate. */
let isMatching = false;

/** matchError returns the result of predicate. Only a match counts as receipt, because code usually rethrows any other error. */
export function matchError(error: Error, predicate: () => boolean): boolean {
  isMatching = true;
  try {
    if (!predicate()) {
      return false;
    }
  } finally {
    isMatching = false;
  }
  void error.name;
  return true;
}

/** observeReads gives error accessors until one of them is used, and then calls onRead. It replaces a listener with the same key. */
export function observeReads(error: unknown, { onRead, key = onRead }: { onRead: () => void; key?: unknown }): void {
  if (typeof error !== "object" || error === null || unreadErrors.get(error)?.set(key, onRead)) {
    return;
  }
  const original: object = Object.create(Object.getPrototypeOf(error), Object.getOwnPropertyDescriptors(error));
  // Inherited properties do not count: a DOMException is the reason of a signal, which unrelated code also reads.
  const names = errorPropertyNames.filter((name) => Object.getOwnPropertyDescriptor(error, name)?.writable);
  if (names.length > 0) {
    unreadErrors.set(error, new Map([[key, onRead]]));
  }
  const recordRead = () => {
    const listeners = unreadErrors.get(error);
    if (isMatching || listeners === undefined) {
      return;
    }
    listeners.forEach((listener) => listener());
    unreadErrors.delete(error);
    for (const name of names) {
      const descriptor = Object.getOwnPropertyDescriptor(original, name);
      if (descriptor === undefined) {
        Reflect.deleteProperty(error, name);
      } else {
        Reflect.defineProperty(error, name, descriptor);
      }
    }
  };
  for (const name of names) {
    // This has no effect on a frozen object.
    Reflect.defineProperty(error, name, {
      configurable: true,
      get: () => {
        recordRead();
        return Reflect.get(original, name, error);
      },
      set: (value: unknown) => {
        recordRead();
        Reflect.set(original, name, value, error);
      },
    });
  }
}
