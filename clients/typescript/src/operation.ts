/** Observation records what the application has done with the promise of an operation. */
export interface Observation {
  /** Some code continues once the operation has settled. */
  hasContinuation: boolean;
  /** That code receives the operation's error. */
  hasErrorHandler: boolean;
}

/** ObservedPromise updates an Observation. It is a subclass because await calls the method then only on those. */
export class ObservedPromise<Value> extends Promise<Value> {
  readonly #observation: Observation;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  constructor(source: Promise<Value>, observation: Observation) {
    super((resolve, reject) => void source.then(resolve, reject));
    this.#observation = observation;
  }

  /** suppressUnhandledRejection is for a promise whose error the commit reports. */
  suppressUnhandledRejection(): this {
    void super.then(undefined, () => undefined);
    return this;
  }

  override then<Fulfilled = Value, Rejected = never>(
    onFulfilled?: ((value: Value) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((error: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    this.#observation.hasContinuation = true;
    this.#observation.hasErrorHandler ||= typeof onRejected === "function";
    const derived = super.then(onFulfilled, onRejected);
    return this.#observation.hasErrorHandler ? derived : new ObservedPromise(derived, this.#observation);
  }

  /** The inherited method would pass an error handler to then, although onSettled receives no error. */
  override finally(onSettled?: (() => void) | null): Promise<Value> {
    this.#observation.hasContinuation = true;
    return new ObservedPromise(super.then().finally(onSettled), this.#observation);
  }
}
