import { create, type DescMethod, type DescService } from "@bufbuild/protobuf";
import { createClient, type Client as ServiceClient, type Transport, type UnaryResponse } from "@connectrpc/connect";

import { AttemptOrder } from "./attempt.js";
import { Channel, type ClientOptions } from "./channel.js";
import { responseGraceMs, type Attempt } from "./endpoint.js";
import { FencetxError, hasAbortedOutcome, isFencetxError, isTransientRefusal } from "./errors.js";
import type { FeedOptions } from "./feed.js";
import type { DescribeClusterResponse, ReadFeedResponse, ReadIndexResponse, ReadRangeResponse, Snapshot } from "./gen/fencetx/v1/transaction_pb.js";
import { Outcome, RunAttemptSchema, SnapshotSchema, TransactionService } from "./gen/fencetx/v1/transaction_pb.js";
import { Lifecycle } from "./lifecycle.js";
import { decodeOutput, type Procedure } from "./procedure.js";
import { copyLookup, copyRange, type Lookup, type Range } from "./query.js";
import { Renewer } from "./renewer.js";
import { addWaitToTimeout, checkOptionNames, runWithRetries, type RetryOptions, type RetryPolicy } from "./retry.js";
import { watchSignal } from "./signal.js";
import { Transaction } from "./transaction.js";
import { checkString, copyRequest, type MessageCheck } from "./validation.js";

/** SnapshotOptions bound the timestamp of a read. By default it includes every commit that any node has acknowledged. */
export interface SnapshotOptions {
  /** A commit of another client that the snapshot must include. */
  minTimestamp?: bigint;
  /** Accepts a snapshot that is up to this old, in place of the default guarantee. */
  maxStalenessMs?: number;
}

/** TransactionOptions apply to runTransaction. */
export interface TransactionOptions extends RetryOptions {
  /** Declares that a second commit is harmless, so that an unknown outcome is retried. After a success, no earlier attempt can commit. */
  idempotent?: boolean;
}

/** RunOptions apply to runProcedure. */
export interface RunOptions extends TransactionOptions {
  /** Makes the run take effect at most once, so that an unknown outcome is retried. A repeat returns the recorded output. */
  idempotencyKey?: string;
  /** Reads one snapshot, without locks or writes. */
  snapshot?: true | SnapshotOptions;
}

/** TransactionState is the result of getOutcome. "unknown" means that the coordinator no longer retains the outcome. */
export type TransactionState = { outcome: "committed"; timestamp: bigint } | { outcome: "open" | "aborted" | "unknown" };

const { method } = TransactionService;
/** A node uses this operation ID on the handle of a claim. */
const claimOperationId = 1n;
const maxRevocationAttempts = 8;
type RunResult = UnaryResponse<typeof method.run.input, typeof method.run.output>;

/** Client runs transactions on one cluster. It connects at its first request. Its requests reject with a FencetxError. */
export class Client {
  readonly #channel: Channel;
  readonly #renewer: Renewer;

  constructor(options: ClientOptions) {
    this.#channel = new Channel(options);
    this.#renewer = new Renewer(this.#channel);
  }

  /** describeCluster lists the sites and their nodes. */
  async describeCluster(options: RetryOptions = {}): Promise<DescribeClusterResponse> {
    return (await runWithRetries({ effect: "none" }, options, (attempt) => this.#channel.sendRequest(method.describeCluster, {}, attempt))).message;
  }

  /** runProcedure runs procedure as a top-level transaction. A retry keeps the transaction's age, so it eventually wins its conflicts. */
  async runProcedure<Input, Output>(procedure: Procedure<Input, Output>, input: Input, options: RunOptions = {}): Promise<Output> {
    checkOptionNames(options, ["idempotent", "idempotencyKey", "snapshot"]);
    const { idempotencyKey, idempotent } = options;
    if (idempotencyKey === "") {
      throw new FencetxError("invalid_argument", "idempotencyKey is empty; expected 1 to 1024 bytes");
    }
    const snapshot = options.snapshot && this.#createSnapshot(options.snapshot === true ? {} : options.snapshot);
    const request = copyRequest(method.run.input, { procedure: procedure.name, arguments: procedure.input.encodeValue(input), idempotencyKey, snapshot });
    const effect = snapshot ? "none" : idempotent || idempotencyKey ? "idempotent" : "non_idempotent";
    const policy: RetryPolicy = idempotencyKey && !snapshot ? { effect, isUndecided: isTransientRefusal } : { effect };
    const order = effect === "idempotent" && !idempotencyKey ? new AttemptOrder(RunAttemptSchema) : undefined;
    const sendRun = (attempt: Attempt, sendProxied?: () => Promise<RunResult>): Promise<RunResult> => {
      const fields = { ...request, timeoutMs: attempt.timeoutMs + responseGraceMs, attempt: order?.createAttempt() };
      return this.#channel.sendRequest(method.run, fields, attempt, sendProxied).catch((error: FencetxError) => {
        request.age ||= BigInt(error.metadata.get("Fencetx-Age") ?? 0);
        order?.recordFailure(error);
        throw error;
      });
    };
    // The caller of a built-in procedure may lack the right to begin a transaction.
    const needsClaim = !snapshot && !idempotencyKey && !request.procedure.startsWith("fencetx.");
    const { message } = await runWithRetries({ ...policy, runsProcedures: true }, options, (attempt) => sendRun(attempt, needsClaim ? () => this.#sendWithClaim(attempt, sendRun) : undefined));
    this.#channel.observeTimestamp(message.timestamp);
    // Every other code would tell the caller that nothing has committed.
    return decodeOutput(procedure, message.result, snapshot ? "internal" : "outcome_unknown");
  }

  /**
   * runTransaction runs body in an interactive transaction, and commits it if body returns. body may run more than
   * once. options.timeoutMs limits the start of attempts, and does not interrupt body.
   */
  async runTransaction<Result>(body: (transaction: Transaction) => Promise<Result>, options: TransactionOptions = {}): Promise<Result> {
    checkOptionNames(options, ["idempotent"]);
    const priority = { age: 0n };
    let undecidedHandle: string | undefined;
    return runWithRetries({ effect: options.idempotent ? "idempotent" : "non_idempotent", runsProcedures: true }, options, async (attempt) => {
      if (undecidedHandle !== undefined) {
        await this.#requireDecision(undecidedHandle, attempt);
        undecidedHandle = undefined;
      }
      const lifecycle = await runWithRetries({ effect: "none" }, { ...attempt, maxAttempts: 1 }, () => this.#sendBegin(priority, attempt));
      return lifecycle.runBody(() => body(new Transaction(this.#channel, lifecycle)), options.signal).catch((error: unknown) => {
        undecidedHandle = isFencetxError(error, "outcome_unknown") ? lifecycle.handle : undefined;
        throw error;
      });
    });
  }

  /** #requireDecision resolves only if a late copy of the commit of handle can no longer take effect. */
  async #requireDecision(handle: string, attempt: Attempt): Promise<void> {
    const options = { timeoutMs: attempt.timeoutMs, signal: attempt.signal, maxAttempts: 1 };
    if ((await this.getOutcome(handle, options)).outcome === "open") {
      // The next attempt asks again if this abort fails or comes too late.
      await this.#channel.sendRequest(method.abort, { handle }, attempt).catch(() => undefined);
      throw new FencetxError("unavailable", "the commit of the previous attempt is not decided");
    }
  }

  /** beginTransaction opens a transaction that the client renews until it commits or aborts. */
  async beginTransaction(options: RetryOptions = {}): Promise<Transaction> {
    const lifecycle = await runWithRetries({ effect: "none" }, options, (attempt) => this.#sendBegin({ age: 0n }, attempt));
    return new Transaction(this.#channel, lifecycle);
  }

  /**
   * resumeTransaction sends no request. The client does not renew the result, so it still ends if the client that began
   * it dies. Do the work in runChild or tryChild, or follow it with commit, which also commits the handle.
   */
  resumeTransaction(handle: string): Transaction {
    return new Transaction(this.#channel, new Lifecycle(this.#channel, handle, { kind: "resumed" }));
  }

  /** getOutcome returns the state of the top-level transaction of handle. */
  async getOutcome(handle: string, options: RetryOptions = {}): Promise<TransactionState> {
    const { message } = await runWithRetries({ effect: "none" }, options, (attempt) => this.#channel.sendRequest(method.getOutcome, { handle }, attempt));
    this.#channel.observeTimestamp(message.timestamp);
    switch (message.outcome) {
      case Outcome.COMMITTED:
        return { outcome: "committed", timestamp: message.timestamp };
      case Outcome.OPEN:
        return { outcome: "open" };
      case Outcome.ABORTED:
        return { outcome: "aborted" };
      default:
        return { outcome: "unknown" };
    }
  }

  /** readRange returns a page of range from a snapshot of its own. */
  async readRange(range: Range, options: SnapshotOptions & RetryOptions = {}): Promise<ReadRangeResponse> {
    const selection = copyRange(range);
    return this.#readPage(options, (snapshot, attempt) => this.#channel.sendRequest(method.readRange, { ...selection, snapshot }, attempt));
  }

  /** readIndex returns a page of the records that have a term, from a snapshot of its own. */
  async readIndex(lookup: Lookup, options: SnapshotOptions & RetryOptions = {}): Promise<ReadIndexResponse> {
    checkString("lookup.term", lookup.term);
    const term = typeof lookup.term === "string" ? new TextEncoder().encode(lookup.term) : lookup.term;
    const selection = copyRequest(method.readIndex.input, { ...copyLookup(lookup), term });
    return this.#readPage(options, (snapshot, attempt) => this.#channel.sendRequest(method.readIndex, { ...selection, snapshot }, attempt));
  }

  /** readFeed returns the next committed transactions that have events of topics, in commit order, and the cursor after them. */
  async readFeed(topics: readonly { name: string }[], options: FeedOptions = {}): Promise<ReadFeedResponse> {
    const { cursor, afterTimestamp, partition, partitionCount, limit, waitMs } = options;
    const selection = { cursor, afterTimestamp, partition, partitionCount, limit, waitMs };
    checkOptionNames(options, Object.keys(selection));
    const request = { ...selection, topics: topics.map(({ name }) => name) };
    return (await runWithRetries({ effect: "none" }, addWaitToTimeout(options, waitMs), (attempt) => this.#channel.sendRequest(method.readFeed, request, attempt))).message;
  }

  /**
   * createServiceClient returns the generated client of an application's unary Connect service, with this client's
   * credentials, failover, retries and errors. The service must encode its errors with the Go package connecterror.
   * checkFields receives each message of a request before it is sent.
   */
  createServiceClient<Service extends DescService>(
    service: Service,
    getPolicy: (method: DescMethod) => RetryPolicy = () => ({ effect: "non_idempotent" }),
    checkFields?: MessageCheck,
  ): ServiceClient<Service> {
    const transport: Transport = {
      unary: async (serviceMethod, signal, timeoutMs, headerFields, input) => {
        const request = copyRequest(serviceMethod.input, input, checkFields);
        const headers = new Headers(headerFields);
        const policy = { runsProcedures: true, ...getPolicy(serviceMethod) };
        const attemptSchema = policy.ordersAttempts ? serviceMethod.input.field["attempt"]?.message : undefined;
        const hasOwnAttempt = attemptSchema !== undefined && (request as { attempt?: unknown }).attempt !== undefined;
        if (hasOwnAttempt) {
          // The caller counts the unknown outcomes, so it must see each one.
          policy.effect = "non_idempotent";
        }
        const order = attemptSchema && !hasOwnAttempt ? new AttemptOrder(attemptSchema) : undefined;
        return runWithRetries(policy, { signal, timeoutMs }, (attempt) => {
          const fields = order ? { ...request, attempt: order.createAttempt() } : request;
          return this.#channel.sendRequest(serviceMethod, fields, { ...attempt, headers }).catch((error: FencetxError) => {
            order?.recordFailure(error);
            throw error;
          });
        });
      },
      stream: ({ name }) => Promise.reject(new FencetxError("invalid_argument", `method ${name} is streaming; expected a unary method`)),
    };
    return createClient(service, transport);
  }

  /** observeTimestamp makes later snapshots include the commit at timestamp, which an application's service returned. */
  observeTimestamp(timestamp: bigint): void {
    this.#channel.observeTimestamp(timestamp);
  }

  /** getMinTimestamp returns the lower bound of a snapshot with options. */
  getMinTimestamp(options: SnapshotOptions = {}): bigint {
    return options.maxStalenessMs ? (options.minTimestamp ?? 0n) : this.#channel.raiseTimestamp(options.minTimestamp);
  }

  /** close fails pending requests. Open transactions abort at their deadline. */
  close(): void {
    this.#channel.closeConnections();
    this.#renewer.stopRenewals();
  }

  async #readPage<Page extends { timestamp: bigint }>(
    options: SnapshotOptions & RetryOptions,
    send: (snapshot: Snapshot, attempt: Attempt) => Promise<{ message: Page }>,
  ): Promise<Page> {
    checkOptionNames(options, ["minTimestamp", "maxStalenessMs"]);
    const { message } = await runWithRetries({ effect: "none" }, options, (attempt) => send(this.#createSnapshot(options), attempt));
    this.#channel.observeTimestamp(message.timestamp);
    return message;
  }

  #createSnapshot(options: SnapshotOptions): Snapshot {
    return create(SnapshotSchema, { minTimestamp: options.minTimestamp, maxStalenessMs: options.maxStalenessMs });
  }

  /** #sendWithClaim adds the handle of a new transaction to a run. The first copy that reaches a node ends it, and no other copy runs. */
  async #sendWithClaim(attempt: Attempt, sendRun: (attempt: Attempt) => Promise<RunResult>): Promise<RunResult> {
    const deadline = performance.now() + attempt.timeoutMs;
    const { message } = await runWithRetries({ effect: "none" }, { ...attempt, maxAttempts: 1 }, () => this.#channel.sendRequest(method.begin, {}, attempt));
    const stopRenewal = () => this.#renewer.removeHandle(message.handle);
    this.#renewer.addHandle(message.handle, message.deadlineMs, stopRenewal);
    const getRemainingAttempt = () => ({ ...attempt, timeoutMs: Math.max(Math.ceil(deadline - performance.now()), 1) });
    try {
      return await sendRun({ ...getRemainingAttempt(), headers: new Headers({ "Fencetx-Claim": message.handle }) });
    } catch (error) {
      // After a lost response an unused claim proves nothing, because a proxy may drop the header, and an older node ignores it.
      if (isFencetxError(error, "outcome_unknown", "claim_unconfirmed") && (await this.#revokeClaim(message.handle, getRemainingAttempt()))) {
        throw new FencetxError("unavailable", "a node could not confirm the claim of the run, and no copy has run", { cause: error });
      }
      throw error;
    } finally {
      stopRenewal();
    }
  }

  /** #revokeClaim reports whether it has used the claim's operation ID before any copy of the run, so that none can run. */
  #revokeClaim(handle: string, remaining: Attempt): Promise<boolean> {
    return runWithRetries({ effect: "none", isFinal: hasAbortedOutcome }, { ...remaining, maxAttempts: maxRevocationAttempts }, (attempt) =>
      this.#channel.sendRequest(method.beginChild, { handle, operationId: claimOperationId }, attempt),
    ).then(() => true, () => false);
  }

  /** #sendBegin sets priority.age at the first attempt. */
  async #sendBegin(priority: { age: bigint }, attempt: Attempt): Promise<Lifecycle> {
    const { message } = await this.#channel.sendRequest(method.begin, priority, attempt);
    priority.age ||= message.age;
    const lifecycle = new Lifecycle(this.#channel, message.handle, { kind: "begun" });
    this.#renewer.addHandle(message.handle, message.deadlineMs, (cause) => lifecycle.recordRenewalFailure(cause));
    watchSignal(lifecycle.signal, () => this.#renewer.removeHandle(message.handle));
    return lifecycle;
  }
}
