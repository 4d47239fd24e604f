// The controls of a development cluster: the application's forms, and fault injection.

import { injectSiteFault } from "./api.js";
import { createElement, createNote, getElement, showOutput, updateChildren } from "./dom.js";
import { ApplicationForm } from "./form.js";
import { formatError } from "./format.js";

/** @import {Form, Overview} from "./api.js" */

const faultPrefix = "injected fault: ";

const faults = [
  { label: "Cut links", fault: { link: { dropInbound: true, dropOutbound: true } } },
  { label: "Delay links 200 ms", fault: { link: { delay: "0.2s" } } },
  { label: "Heal links", fault: { link: {} } },
  { label: "Step clock +4 s", fault: { clock: { step: "4s" } } },
  { label: "Step clock −4 s", fault: { clock: { step: "-4s" } } },
  { label: "Stall disk 5 s", fault: { disk: { stall: "5s" } } },
];

/**
 * @param {string[]} siteNames
 * @param {Form[]} forms
 * @param {boolean} hasFaultInjection
 */
export function initializeControls(siteNames, forms, hasFaultInjection) {
  getElement("controls", HTMLElement).hidden = false;
  getElement("application-forms", HTMLElement).append(...forms.map((form) => new ApplicationForm(form, siteNames).element));
  getElement("fault-hint", HTMLElement).hidden = hasFaultInjection;
  getElement("fault-controls", HTMLFieldSetElement).disabled = !hasFaultInjection;
  const siteSelect = getElement("fault-site", HTMLSelectElement);
  siteSelect.append(...siteNames.map((name) => new Option(name, name)));
  getElement("fault-buttons", HTMLElement).append(...faults.map(({ label, fault }) => {
    const button = createElement("button", {}, label);
    button.addEventListener("click", () => void applyFault(siteSelect.value, label, fault));
    return button;
  }));
}

/**
 * @param {string} site
 * @param {string} label
 * @param {object} fault
 */
async function applyFault(site, label, fault) {
  const output = getElement("fault-result", HTMLOutputElement);
  showOutput(output, "", "Sending…");
  try {
    await injectSiteFault(site, fault);
    showOutput(output, "", `${label}: applied to ${site}.`);
  } catch (error) {
    showOutput(output, "failure", formatError(error));
  }
}

/** @param {Overview} overview */
export function renderActiveFaults({ problems = [] }) {
  const items = problems.filter(({ description }) => description.startsWith(faultPrefix)).map(({ subject, description }) =>
    createElement("p", {}, createElement("strong", {}, subject), ` ${description.slice(faultPrefix.length)}`));
  updateChildren(getElement("active-faults", HTMLElement), items.length > 0 ? items : [createNote("No clock, link or disk fault is active.")]);
}
