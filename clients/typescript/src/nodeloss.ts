// A request that may crash the nodes that run it, as a panic on a goroutine of its procedure does.

import type { FencetxError } from "./errors.js";

/** The reason of the error that ends the repeats of such a request. */
export const repeatedNodeLossReason = "repeated_node_loss";

/** describeNodeLoss returns the end of the message for a request whose node has closed its connection. Nodes use the same text. */
export function describeNodeLoss(node: string): string {
  return ` (node ${node} was lost during the request)`;
}

/** NodeLossGuard follows the attempts of one request. */
export class NodeLossGuard {
  /** A URL and a name may be the same node, so the two are counted apart. */
  readonly #lostUrls = new Set<string>();
  readonly #lostNames = new Set<string>();

  /** checkAttempt returns the final message once two different nodes have been lost during the request. */
  checkAttempt(error: FencetxError): string | undefined {
    if (error.reason === repeatedNodeLossReason) {
      return error.message;
    }
    const node = [...error.message.matchAll(/ \(node (\S+) was lost during the request\)/g)].at(-1)?.[1];
    if (node === undefined || error.retryClass === "never") {
      return undefined;
    }
    const nodes = (node.includes("://") ? this.#lostUrls : this.#lostNames).add(node);
    return nodes.size < 2 ? undefined : `the request is not repeated, because it may have crashed the nodes ${[...nodes].join(" and ")}; see their logs: ${error.message}`;
  }
}
