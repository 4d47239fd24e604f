// A part of the page that shows the result of one repeated query.

import { createElement, createNote, getElement, updateChildren } from "./dom.js";
import { formatCount, formatError } from "./format.js";

/** @import {Coverage} from "./api.js" */

/** @type {View[]} */
const views = [];

export class View {
  #element;
  /** @type {{loadNodes: () => Promise<Node[]>, isPending: boolean} | undefined} */
  #query;

  /** @param {string} id */
  constructor(id) {
    this.#element = getElement(id, HTMLElement);
    views.push(this);
  }

  /**
   * Replaces the query and discards its result. Without loadNodes the view is empty.
   * @param {() => Promise<Node[]>} [loadNodes]
   */
  setQuery(loadNodes) {
    this.#query = loadNodes && { loadNodes, isPending: false };
    this.#element.replaceChildren(...(loadNodes ? [createNote("Loading…")] : []));
    void this.refreshContent();
  }

  async refreshContent() {
    const query = this.#query;
    if (query === undefined || query.isPending) {
      return;
    }
    query.isPending = true;
    const nodes = await query.loadNodes().catch((error) => [createElement("p", { class: "verdict failure" }, formatError(error))]);
    query.isPending = false;
    // A slow answer must not replace that of a later query.
    if (query === this.#query) {
      updateChildren(this.#element, nodes);
    }
  }
}

export function refreshViews() {
  for (const view of views) {
    void view.refreshContent();
  }
}

/** @param {Coverage} [coverage] */
export function describeCoverage({ isTruncated, unreachableCount, unreachableNodes = [] } = {}) {
  const notes = isTruncated ? [createNote("Incomplete: the answer reached its size limit.")] : [];
  if (unreachableCount) {
    notes.push(createNote(`Incomplete: no answer from ${formatCount(unreachableCount, "node")}: ${unreachableNodes.join(", ")}.`));
  }
  return notes;
}
