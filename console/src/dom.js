/** Builds DOM nodes. Strings always become text nodes. */

/** @typedef {Node | string} Content */
/** @typedef {Record<string, string | number>} Attributes */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} id */
export function getDialog(id) {
  return /** @type {HTMLDialogElement} */ (getElement(id));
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

/** @param {Attributes} attributes @param {Content} content @param {() => void} onClick */
export function createButton(attributes, content, onClick) {
  const button = createElement("button", { type: "button", ...attributes }, content);
  button.addEventListener("click", onClick);
  return button;
}

/** The code is shown too, because products may share a name. @param {string} code @param {string} name */
export function createItem(code, name) {
  const item = createElement("span", { class: "item" }, createElement("bdi", {}, name));
  if (name !== code) item.append(" ", createElement("bdi", { class: "muted" }, code));
  return item;
}

/** @param {string[]} codes @param {string[]} names */
export function createItemList(codes, names) {
  return createElement("span", {}, ...codes.map((code, index) => createItem(code, names[index])));
}

/** Returns the children of a `dl`. @param {Record<string, string>} values */
export function createDefinitions(values) {
  return Object.entries(values).map(([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value)),
  );
}
