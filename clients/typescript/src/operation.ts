/** Operation is the promise of a transaction's operation. It knows whether any code continues after it. */
export class Operation<Result> extends Promise<Result> {
  /** Resolves once the operation has settled. It is no continuation, and prevents an unhandled rejection. */
  readonly end: Promise<void>;
  hasContinuation = false;

  /** onEnd runs before any continuation. */
  constructor(result: Promise<Result>, onEnd: () => void) {
    super((resolve) => resolve(result));
    this.end = this.then(onEnd, onEnd);
    this.hasContinuation = false;
  }

  static {
    // await, then and the combinators all read constructor (ECMA-262, PromiseResolve and SpeciesConstructor). await
    // calls no method. The result keeps Promise.resolve from wrapping the operation in a promise without a handler.
    Object.defineProperty(this.prototype, "constructor", {
      get(this: Operation<unknown>) {
        this.hasContinuation = true;
        return Promise;
      },
    });
  }
}
