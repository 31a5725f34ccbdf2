/** The page controls that all result tables share. */
import { getElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { getValue, saveToUrl, writeFields } from "./state.js";

export const PAGE_SIZE = 50;
/** Keeps the offset within the API's 32 bits. */
const MAX_PAGE_NUMBER = 10_000_000;

export function getPageNumber() {
  return Math.min(MAX_PAGE_NUMBER, Math.max(1, Math.floor(Number(getValue("page")))));
}

export function getPageOffset() {
  return (getPageNumber() - 1) * PAGE_SIZE;
}

/** Changes the page without an entry in the browser's history. @param {number} page */
export function replacePageNumber(page) {
  writeFields({ page });
  saveToUrl("replaceState");
}

/** @param {number} rowCount */
export function countPages(rowCount) {
  return Math.max(1, Math.ceil(rowCount / PAGE_SIZE));
}

/**
 * @param {string} noun what a row is
 * @param {number} totalCount the number of rows on all pages
 * @param {boolean} hasMore whether there are uncounted rows beyond `totalCount`
 */
export function renderPageControls(noun = "", totalCount = 0, hasMore = false) {
  const end = Math.min(totalCount, getPageOffset() + PAGE_SIZE);
  const prefix = hasMore ? "of more than" : "of";
  const range = `${formatCount(getPageOffset() + 1)}–${formatCount(end)}`;
  getElement("page-summary").textContent =
    totalCount > 0 ? `${range} ${prefix} ${formatQuantity(totalCount, noun)}` : "";
  getElement("page-count").textContent =
    totalCount > 0 ? `${prefix} ${formatCount(countPages(totalCount))}` : "";
  getElement("previous-page").toggleAttribute("disabled", getPageNumber() === 1);
  getElement("next-page").toggleAttribute("disabled", end === totalCount && !hasMore);
}
