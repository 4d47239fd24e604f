// A form that the application describes. Its generated values are visible, and change only on the user's request,
// so a second click repeats the same request.

import { callMethod, RefusalError } from "./api.js";
import { createElement, showOutput } from "./dom.js";
import { formatError } from "./format.js";

/** @import {Field, Form} from "./api.js" */

const repeatDelayMs = 25;

let lastSerial = 0;

/**
 * Returns a value that no earlier call, also before a reload, has returned.
 * @param {Field} field
 */
function generateSerial({ value = "" }) {
  lastSerial = Math.max(lastSerial + 1, Date.now());
  return `${value}${lastSerial}`;
}

/** @param {string} name A JSON field name, such as "commitTimestamp". */
function formatFieldName(name) {
  return name.replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
}

export class ApplicationForm {
  #form;
  #inputs;
  #buttons;
  #output = createElement("output", {});
  #repeatBox = createElement("input", { type: "checkbox" });
  /** The button whose request has an unknown outcome. Only a response to the same request resolves it. */
  #undecidedButton = /** @type {HTMLButtonElement | undefined} */ (undefined);
  #renewButton = createElement("button", {}, "New request");

  /**
   * @param {Form} form
   * @param {string[]} siteNames
   */
  constructor(form, siteNames) {
    this.#form = form;
    let siteIndex = 0;
    this.#inputs = form.fields.map((field) => {
      if (field.kind !== "site") {
        return { field, input: createElement("input", { value: field.value ?? "" }) };
      }
      // Distinct defaults make the transaction span several sites.
      const input = createElement("select", {}, ...siteNames.map((name) => new Option(name, name)));
      input.selectedIndex = ++siteIndex % siteNames.length;
      return { field, input };
    });
    this.#buttons = form.actions.map(({ label, path }) => {
      const button = createElement("button", {}, label);
      button.addEventListener("click", () => void this.#runAction(button, path));
      return button;
    });
    this.#renewButton.addEventListener("click", () => this.#resetForm());
    this.#renewSerials();
    this.element = createElement("div", { class: "panel" }, createElement("h2", {}, form.title),
      createElement("div", { class: "fields" }, ...this.#inputs.map(({ field, input }) => createElement("label", {}, field.label, input))),
      createElement("div", { class: "buttons" }, ...this.#buttons, this.#renewButton,
        createElement("label", {}, this.#repeatBox, " Keep sending new requests")), this.#output);
  }

  #renewSerials() {
    for (const { field, input } of this.#inputs.filter(({ field }) => field.kind === "serial")) {
      input.value = generateSerial(field);
    }
  }

  #resetForm() {
    if (this.#undecidedButton && !confirm("The last request may have taken effect. Start another anyway?")) {
      return;
    }
    this.#undecidedButton = undefined;
    this.#renewSerials();
    this.#setPending(false);
    showOutput(this.#output, "");
  }

  /** @param {boolean} isPending */
  #setPending(isPending) {
    const isFrozen = isPending || this.#undecidedButton !== undefined;
    for (const control of [...this.#inputs.map(({ input }) => input), ...this.#buttons]) {
      control.disabled = control === this.#undecidedButton ? isPending : isFrozen;
    }
    this.#renewButton.disabled = isPending;
  }

  /**
   * @param {HTMLButtonElement} button
   * @param {string} path
   */
  async #runAction(button, path) {
    // A node reads "1.000" as the integer 1. It refuses any other grouped number.
    const grouped = this.#inputs.find(({ field, input }) => /^\d+$/.test(field.value ?? "0") && /^-?\d{1,3}\.000$/.test(input.value.trim()));
    if (grouped) {
      showOutput(this.#output, "failure", `Not sent: ${grouped.field.label} is ambiguous. Write only digits.`);
      return;
    }
    this.#setPending(true);
    showOutput(this.#output, "", "Sending…");
    await this.#sendRequest(button, path);
    while (this.#repeatBox.checked) {
      await new Promise((resolve) => setTimeout(resolve, repeatDelayMs));
      if (this.#undecidedButton === undefined) {
        this.#renewSerials();
      }
      await this.#sendRequest(button, path);
    }
    this.#setPending(false);
    if (document.activeElement === document.body) {
      // A disabled button loses the focus.
      button.focus({ preventScroll: true });
    }
  }

  /**
   * @param {HTMLButtonElement} button
   * @param {string} path
   */
  async #sendRequest(button, path) {
    const values = new Map(this.#inputs.map(({ field, input }) => [`$${field.name}`, input.value.trim()]));
    const body = JSON.parse(JSON.stringify(this.#form.request), (_, value) => values.get(value) ?? value);
    try {
      const response = /** @type {object} */ (await callMethod(path, body));
      this.#undecidedButton = undefined;
      showOutput(this.#output, "", createElement("dl", {}, ...Object.entries(response).flatMap(([name, value]) =>
        [createElement("dt", {}, formatFieldName(name)), createElement("dd", {}, this.#formatValue(value))])));
    } catch (error) {
      if (error instanceof RefusalError && this.#undecidedButton === undefined) {
        showOutput(this.#output, "failure", `Failed, with no effect: ${error.message}`);
        return;
      }
      this.#undecidedButton = button;
      showOutput(this.#output, "warning",
        `Outcome unknown (${formatError(error)}). The request may have taken effect. Press “${button.textContent}” to repeat it safely.`);
    }
  }

  /**
   * @param {unknown} value
   * @returns {string}
   */
  #formatValue(value) {
    if (Array.isArray(value)) {
      return value.map((element) => this.#formatValue(element)).join("; ");
    }
    if (typeof value === "object" && value !== null) {
      return Object.entries(value).map(([name, field]) => `${formatFieldName(name)} ${this.#formatValue(field)}`).join(", ");
    }
    const [labels, text] = [this.#form.valueLabels ?? {}, value === true ? "yes" : String(value)];
    return Object.hasOwn(labels, text) ? String(labels[text]) : text;
  }
}
