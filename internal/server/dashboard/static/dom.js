// Builds and updates elements. A string always becomes a text node or an attribute value, never markup.

/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
export function createTable(headings, rows) {
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell, index) =>
      createElement("td", { "data-heading": headings[index] ?? "" }, cell))))));
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

/**
 * Returns a button that looks like a link. addLinkListener receives its value.
 * @param {string} kind
 * @param {string} value
 * @param {string} text
 */
export function createLink(kind, value, text) {
  return createElement("button", { class: "link", name: kind, value }, text);
}

/**
 * Listens at the document, because a refresh may replace the links.
 * @param {string} kind
 * @param {(value: string) => void} handleClick
 */
export function addLinkListener(kind, handleClick) {
  document.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement && target.name === kind) {
      handleClick(target.value);
    }
  });
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`element #${id} is not a ${type.name}`);
  }
  return element;
}

/**
 * Makes the children of parent equal to nodes. It keeps the existing nodes where it can, so that a
 * refresh loses neither the focus, nor a selection, nor a click in progress.
 * @param {Element} parent
 * @param {Node[]} nodes
 */
export function updateChildren(parent, nodes) {
  const focused = document.activeElement;
  mergeChildren(parent, nodes);
  if (focused !== null && !focused.isConnected) {
    // The focused link has moved to another row, or is gone.
    const successor = [...parent.querySelectorAll("button")].find((button) => button.isEqualNode(focused));
    /** @type {HTMLElement} */ (successor ?? parent).focus({ preventScroll: true });
  }
}

/**
 * @param {Element} parent
 * @param {Node[]} nodes
 */
function mergeChildren(parent, nodes) {
  const existingNodes = [...parent.childNodes];
  for (const [index, node] of nodes.entries()) {
    const existing = existingNodes[index];
    if (existing === undefined) {
      parent.append(node);
    } else if (existing instanceof Element && node instanceof Element && existing.cloneNode().isEqualNode(node.cloneNode())) {
      mergeChildren(existing, [...node.childNodes]);
    } else if (!existing.isEqualNode(node)) {
      existing.replaceWith(node);
    }
  }
  for (const surplus of existingNodes.slice(nodes.length)) {
    surplus.remove();
  }
}

/**
 * @param {HTMLOutputElement} output
 * @param {string} tone
 * @param {(Node | string)[]} content
 */
export function showOutput(output, tone, ...content) {
  output.className = tone;
  output.replaceChildren(...content);
}
