/** The page controls that itemsets and rules share. */
import { getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { getField } from "./state.js";

export const PAGE_SIZE = 50;

export function getPageNumber() {
  return Math.max(1, Math.floor(Number(getField("page").value)));
}

export function getPageOffset() {
  return (getPageNumber() - 1) * PAGE_SIZE;
}

/** @param {number} rowCount the rows on the current page */
export function formatPageRange(rowCount) {
  return `${formatCount(getPageOffset() + 1)}–${formatCount(getPageOffset() + rowCount)}`;
}

/** @param {Node | string} content @param {string} summary @param {boolean} hasNextPage */
export function renderPage(content, summary = "", hasNextPage = false) {
  getElement("result-table").replaceChildren(content);
  getElement("page-summary").textContent = summary;
  getElement("previous-page").toggleAttribute("disabled", getPageNumber() === 1);
  getElement("next-page").toggleAttribute("disabled", !hasNextPage);
}
