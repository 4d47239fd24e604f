/** The callbacks that wait for each signal. */
const callbacksBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function runCallbacks(event: Event): void {
  callbacksBySignal.get(event.target as AbortSignal)?.forEach((callback) => callback());
}

/**
 * watchSignal calls onAbort once signal is aborted, and returns the function that ends the watch. Any number of
 * concurrent requests share one listener. AbortSignal.any would leave memory in signal for each finished request.
 */
export function watchSignal(signal: AbortSignal | undefined, onAbort: () => void): () => void {
  if (signal?.aborted) {
    onAbort();
  }
  if (!signal || signal.aborted) {
    return () => {};
  }
  const callbacks = callbacksBySignal.get(signal) ?? new Set();
  callbacksBySignal.set(signal, callbacks.add(onAbort));
  signal.addEventListener("abort", runCallbacks);
  return () => {
    callbacks.delete(onAbort);
    if (callbacks.size === 0) {
      signal.removeEventListener("abort", runCallbacks);
    }
  };
}

/** waitForFirst names the first of three events: the end of timeoutMs, the abort of signal, and the end of promise. */
export async function waitForFirst(
  timeoutMs: number,
  signal: AbortSignal | undefined,
  promise?: Promise<unknown>,
): Promise<"timeout" | "signal" | "promise"> {
  let timer: NodeJS.Timeout | undefined;
  let endWatch = () => {};
  try {
    return await new Promise((resolve) => {
      timer = setTimeout(resolve, timeoutMs, "timeout");
      endWatch = watchSignal(signal, () => resolve("signal"));
      const onSettled = () => resolve("promise");
      void promise?.then(onSettled, onSettled);
    });
  } finally {
    clearTimeout(timer);
    endWatch();
  }
}
