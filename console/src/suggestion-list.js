/** The list below a combobox, which the mouse and the arrow keys operate. */
import { createElement } from "./dom.js";

/** @typedef {{content: import("./dom.js").Content[], onSelect: () => void}} Suggestion */

export class SuggestionList {
  #input;
  /** @type {Suggestion[]} */
  #suggestions = [];
  #activeIndex = -1;

  /** @param {HTMLInputElement} input which must have an id */
  constructor(input) {
    this.#input = input;
    this.element = createElement("ul", { id: `${input.id}-list`, role: "listbox", tabindex: -1 });
    // The input keeps the focus.
    this.element.addEventListener("mousedown", (event) => event.preventDefault());
    input.role = "combobox";
    input.ariaAutoComplete = "list";
    input.setAttribute("aria-controls", this.element.id);
    this.showSuggestions([]);
  }

  /** No `suggestions` close the list. @param {Suggestion[]} suggestions */
  showSuggestions(suggestions, footer = "") {
    this.#suggestions = suggestions;
    this.element.replaceChildren(
      ...suggestions.map(({ content, onSelect }, index) => {
        const option = createElement(
          "li",
          { id: `${this.element.id}-${index}`, role: "option" },
          ...content,
        );
        option.addEventListener("click", onSelect);
        return option;
      }),
    );
    if (footer) this.element.append(createElement("li", { class: "muted", role: "none" }, footer));
    this.element.hidden = suggestions.length === 0;
    this.#input.ariaExpanded = `${suggestions.length > 0}`;
    this.activateOption(-1);
    this.element.style.left = "0";
    const overflow =
      this.element.getBoundingClientRect().right - document.documentElement.clientWidth;
    if (overflow > 0) this.element.style.left = `${-overflow}px`;
  }

  /** @param {number} index is -1 for none */
  activateOption(index) {
    this.element.querySelector("[aria-selected]")?.removeAttribute("aria-selected");
    this.#activeIndex = index;
    const option = this.element.children[index];
    option?.setAttribute("aria-selected", "true");
    option?.scrollIntoView({ block: "nearest" });
    this.#input.setAttribute("aria-activedescendant", option?.id ?? "");
  }

  /** @param {number} step */
  moveActiveOption(step) {
    this.activateOption(
      Math.min(this.#suggestions.length - 1, Math.max(0, this.#activeIndex + step)),
    );
  }

  /** @returns {Suggestion | undefined} */
  getActiveSuggestion() {
    return this.#suggestions[this.#activeIndex];
  }
}
