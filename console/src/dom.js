/** Builds DOM nodes. Strings always become text nodes. */

/** @typedef {Node | string} Content */
/** @typedef {Record<string, string | number>} Attributes */
/**
 * @template Row
 * @typedef {{title: string, render: (row: Row) => Content, numeric?: boolean}} Column
 */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Content[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: Content[]) => HTMLElement} */
export const createElement = (tag, attributes, ...children) =>
  populateElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Attributes, ...children: Content[]) => SVGElement} */
export const createSvg = (tag, attributes, ...children) =>
  populateElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );

/** @param {string[]} codes @param {string[]} names */
export function createItemList(codes, names) {
  const items = codes.map((code, index) =>
    createElement("bdi", { class: "item", title: code }, names[index]),
  );
  return createElement("span", {}, ...items);
}

/** Returns the children of a `dl`. @param {Record<string, string>} values */
export function createDefinitions(values) {
  return Object.entries(values).map(([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value)),
  );
}

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {(row: Row) => void} [onSelect]
 */
export function createTable(columns, rows, onSelect) {
  /** @type {(tag: string, getContent: (column: Column<Row>) => Content) => HTMLElement} */
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(tag, column.numeric ? { class: "number" } : {}, getContent(column)),
      ),
    );
  const bodyRows = rows.map((row) => {
    const element = createRow("td", (column) => column.render(row));
    if (onSelect) {
      element.tabIndex = 0;
      element.addEventListener("click", () => onSelect(row));
      element.addEventListener("keydown", (event) => event.key === "Enter" && onSelect(row));
    }
    return element;
  });
  const head = createElement(
    "thead",
    {},
    createRow("th", (column) => column.title),
  );
  return createElement("table", {}, head, createElement("tbody", {}, ...bodyRows));
}

/**
 * Returns a function that runs `task` after aborting its previous run, and displays its error.
 * @param {string} busyId the element that is marked busy while the task runs
 * @param {string} errorId
 * @param {(signal: AbortSignal) => Promise<void>} task
 */
export function createRestartableTask(busyId, errorId, task) {
  let controller = new AbortController();
  return async () => {
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    getElement(busyId).ariaBusy = "true";
    const message = await task(signal).then(
      () => "",
      (error) => error.message,
    );
    if (signal.aborted) return;
    getElement(busyId).ariaBusy = "false";
    getElement(errorId).textContent = message;
  };
}
