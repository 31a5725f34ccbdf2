/** Tables with sortable columns and selectable rows. */
import { createButton, createElement } from "./dom.js";
import { RANGE_SEPARATOR } from "./interval.js";

/** @typedef {{sort: string, order: string}} Sorting */
/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => import("./dom.js").Content} render
 * @property {boolean} [numeric]
 * @property {string} [sort] the column's sort key
 * @property {boolean} [ascending] whether the first sort ascends, by default unless `numeric`
 * @property {string} [description]
 */
/**
 * @template Row
 * @typedef {{sorting?: Sorting, onSort?: (sorting: Sorting) => void, onSelect?: (row: Row) => void}} TableOptions
 */

/** @template Row @param {Column<Row>} column @param {TableOptions<Row>} options */
function createHeader(
  { title, numeric, ascending = !numeric, sort, description = "" },
  { sorting, onSort },
) {
  const cell = createElement("th", { class: numeric ? "number" : "", title: description }, title);
  if (!sort || !sorting || !onSort) return cell;
  const sorted = sorting.sort === sort;
  if (sorted) cell.ariaSort = `${sorting.order}ending`;
  const order = (sorted ? sorting.order === "asc" : !ascending) ? "desc" : "asc";
  cell.replaceChildren(createButton({}, title, () => onSort({ sort, order })));
  return cell;
}

/** A range wraps between its bounds, because a clipped one would read as a single value. @param {import("./dom.js").Content} content @param {boolean} [numeric] */
function createCell(content, numeric) {
  if (!numeric) return createElement("td", {}, content);
  if (typeof content !== "string" || !content.includes(RANGE_SEPARATOR))
    return createElement("td", { class: "number" }, content);
  const bounds = content.split(RANGE_SEPARATOR).map((bound) => bound.replaceAll(" ", "\u00a0"));
  return createElement("td", { class: "number range" }, bounds.join("\u00a0– "));
}

/** The rest of a cell is within its padding. */
const VISIBLE_RATIO = 0.98;

/** @type {WeakMap<Element, IntersectionObserver>} */
const clippingObservers = new WeakMap();

/**
 * Hides the numbers of a column while an edge of `container` cuts it, because the rest would read as other numbers.
 * @param {Element} container @param {HTMLElement[]} headers @param {HTMLElement[]} rows
 */
function hideClippedNumbers(container, headers, rows) {
  clippingObservers.get(container)?.disconnect();
  const observer = new IntersectionObserver(
    (entries) => {
      for (const { target, isIntersecting, intersectionRect, boundingClientRect } of entries) {
        const column = headers.findIndex((header) => header === target);
        const isClipped =
          isIntersecting && intersectionRect.width < VISIBLE_RATIO * boundingClientRect.width;
        for (const row of rows) row.children[column].classList.toggle("clipped", isClipped);
      }
    },
    { root: container, threshold: [0, VISIBLE_RATIO] },
  );
  for (const header of headers) if (header.matches(".number")) observer.observe(header);
  clippingObservers.set(container, observer);
}

/**
 * The rows are one Tab stop, within which the arrow keys move.
 * @param {HTMLElement[]} elements @param {(index: number) => void} onSelect
 */
function enableSelection(elements, onSelect) {
  elements.forEach((element, index) => {
    element.tabIndex = index === 0 ? 0 : -1;
    element.addEventListener("click", () => onSelect(index));
    element.addEventListener("focus", () => {
      for (const other of elements) other.tabIndex = other === element ? 0 : -1;
    });
    element.addEventListener("keydown", (event) => {
      /** @type {Record<string, number>} */
      const targets = {
        ArrowUp: index - 1,
        ArrowDown: index + 1,
        Home: 0,
        End: elements.length - 1,
      };
      if (event.key in targets) elements[targets[event.key]]?.focus();
      else if (event.key === "Enter" || event.key === " ") onSelect(index);
      else return;
      event.preventDefault();
    });
  });
}

/**
 * Replaces the content of `container`, and keeps the position of the keyboard focus in it.
 * @template Row
 * @param {HTMLElement} container
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {TableOptions<Row>} options
 */
export function renderTable(container, columns, rows, options = {}) {
  const { onSelect } = options;
  const rowElements = rows.map((row) => {
    const cells = columns.map(({ numeric, render }) => createCell(render(row), numeric));
    return createElement("tr", {}, ...cells);
  });
  if (onSelect) enableSelection(rowElements, (index) => onSelect(rows[index]));
  const headers = columns.map((column) => createHeader(column, options));
  const listFocusable = () =>
    /** @type {HTMLElement[]} */ ([...container.querySelectorAll("button, [tabindex]")]);
  const focusIndex = listFocusable().findIndex((element) => element === document.activeElement);
  container.replaceChildren(
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, ...headers)),
      createElement("tbody", {}, ...rowElements),
    ),
  );
  hideClippedNumbers(container, headers, rowElements);
  listFocusable()[focusIndex]?.focus({ preventScroll: true });
}
