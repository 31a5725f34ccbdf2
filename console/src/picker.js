/** A field for a list of codes, which the user picks by name. A hidden input holds the list. */
import { createButton, createElement, createItem } from "./dom.js";
import { describeError, InputError } from "./errors.js";
import { formatCount, formatItems, formatNames, formatQuantity, parseItems } from "./format.js";
import { findExactMatches } from "./picker-sources.js";
import { SuggestionList } from "./suggestion-list.js";

/** @import { Entry, Source } from "./picker-sources.js" */

const LOOKUP_TIMEOUT_MS = 60_000;
/** Leaves half of the browser's connections to other requests. */
const CONCURRENT_LOOKUP_COUNT = 3;
/** Longer text is a pasted list. */
const MAX_NAME_LENGTH = 300;

export class Picker {
  #field;
  #source;
  #input;
  #list;
  #chips = createElement("span", { class: "chips" });
  #message = createElement("p", { class: "picker-message", role: "alert" });
  /** @type {Map<string, string>} */
  #namesByCode = new Map();
  #renderedKey = "";
  #suggestionController = new AbortController();
  #pendingCommit = Promise.resolve();

  /** @param {HTMLInputElement} field has `data-label`, and may have a placeholder @param {Source} source */
  constructor(field, source) {
    this.#field = field;
    this.#source = source;
    const id = `${field.name || field.id}-picker`;
    const input = /** @type {HTMLInputElement} */ (
      createElement("input", { id, autocomplete: "off" })
    );
    this.#input = input;
    this.#list = new SuggestionList(input);
    field.after(
      createElement("label", { for: id }, field.dataset.label ?? ""),
      createElement("div", { class: "picker-box" }, this.#chips, input),
      this.#message,
      this.#list.element,
    );
    input.addEventListener("input", () => {
      this.#showMessage("");
      this.#suggestEntries();
    });
    input.addEventListener("click", () => this.#suggestEntries());
    input.addEventListener("change", (event) => event.stopPropagation());
    input.addEventListener("keydown", (event) => this.#handleKey(event));
    input.addEventListener("paste", (event) => this.#handlePaste(event));
    input.addEventListener("blur", () => this.#commitText());
    this.#chips.addEventListener("keydown", (event) => this.#moveChipFocus(event));
  }

  /** Discards typed text, and its error. */
  clearText() {
    this.#input.value = "";
    this.#showMessage("");
  }

  /** Resolves once typed text has become codes, and fails if a visible field names nothing. */
  async waitForCommit() {
    await this.#pendingCommit;
    if (this.#message.textContent && !this.#field.closest("[hidden]")) {
      throw new InputError(`${this.#field.dataset.label}: ${this.#message.textContent}`);
    }
  }

  /** Displays the hidden input's value. @param {string} namesVersion changes when the names of codes do */
  async renderValue(namesVersion = "") {
    const key = JSON.stringify([this.#field.value, namesVersion]);
    if (key === this.#renderedKey) return;
    this.#renderedKey = key;
    this.#renderChips();
    const signal = AbortSignal.timeout(LOOKUP_TIMEOUT_MS);
    // After a failure, the chips show codes.
    const entries = await this.#source
      .findEntries?.(this.#getCodes(), signal)
      .catch(() => undefined);
    if (!entries || key !== this.#renderedKey) return;
    this.#namesByCode = new Map(entries.map(({ code, name }) => [code, name || code]));
    this.#renderChips();
  }

  #getCodes() {
    return parseItems(this.#field.value);
  }

  /** @param {string[]} codes */
  #setCodes(codes) {
    this.#field.value = formatItems([...new Set(codes)]);
    this.#field.dispatchEvent(new Event("change", { bubbles: true }));
  }

  #renderChips() {
    const codes = this.#getCodes();
    this.#input.placeholder =
      codes.length > 0
        ? ""
        : (this.#field.dataset.placeholder ?? `Any ${this.#source.getNoun()}, by name`);
    this.#chips.replaceChildren(
      ...codes.map((code, index) => {
        const name = this.#namesByCode.get(code) ?? code;
        const chip = createItem(code, name);
        const removeCode = () => this.#setCodes(this.#getCodes().filter((other) => other !== code));
        const tabindex = index === codes.length - 1 ? 0 : -1;
        chip.append(createButton({ "aria-label": `Remove ${name}`, tabindex }, "×", removeCode));
        return chip;
      }),
    );
  }

  /** The chips are one Tab stop, within which the arrow keys move. @param {KeyboardEvent} event */
  #moveChipFocus({ key, target }) {
    const buttons = [...this.#chips.querySelectorAll("button")];
    const step = { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (step) buttons[buttons.findIndex((button) => button === target) + step]?.focus();
  }

  /** @param {string} message */
  #showMessage(message) {
    this.#message.textContent = message;
    this.#input.ariaInvalid = `${Boolean(message)}`;
  }

  /** @param {Entry[]} entries @param {string} remainingText */
  #addEntries(entries, remainingText = "") {
    for (const { code, name } of entries) this.#namesByCode.set(code, name || code);
    this.#input.value = remainingText;
    this.#showMessage("");
    this.#closeList();
    this.#setCodes([...this.#getCodes(), ...entries.map(({ code }) => code)]);
  }

  #closeList() {
    this.#suggestionController.abort();
    this.#list.showSuggestions([]);
  }

  async #suggestEntries() {
    this.#suggestionController.abort();
    this.#suggestionController = new AbortController();
    this.#list.activateOption(-1);
    const { signal } = this.#suggestionController;
    const text = this.#input.value.trim().slice(0, MAX_NAME_LENGTH);
    // A commit reports the failure.
    const matches = await (
      this.#source.findSuggestions?.(text, signal) ?? this.#source.findMatches(text, signal)
    ).catch(() => undefined);
    if (!matches || signal.aborted) return;
    const { items, matchCount } = matches;
    /** @type {(entries: Entry[], ...content: (Node | string)[]) => import("./suggestion-list.js").Suggestion} */
    const createSuggestion = (entries, ...content) => ({
      content,
      onSelect: () => this.#addEntries(entries),
    });
    const suggestions = items.map((entry) => {
      const { code, name, category, count } = entry;
      const facts = [category !== code && category, count && formatQuantity(count, "basket")];
      const detail = createElement("bdi", { class: "muted" }, facts.filter(Boolean).join(" · "));
      return createSuggestion([entry], createItem(code, name || code), detail);
    });
    if (this.#source.allowsSelectAll && text && items.length > 1) {
      suggestions.unshift(createSuggestion(items, `All ${formatCount(items.length)} matches`));
    }
    // An item may be too rare to show a count, or sold only at an absent site.
    if (this.#source.findUnlistedCodes && this.#message.textContent && items.length === 0) {
      suggestions.push(
        createSuggestion(
          parseItems(text).map((code) => ({ code })),
          `Use “${text}” anyway`,
        ),
      );
    }
    const omittedCount = matchCount - items.length;
    this.#list.showSuggestions(
      suggestions,
      omittedCount > 0 ? `${formatCount(omittedCount)} more. Type to narrow the list.` : "",
    );
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const open = !this.#list.element.hidden;
    const active = this.#list.getActiveSuggestion();
    if (event.isComposing) return;
    else if (event.key === "Tab") return active?.onSelect();
    else if (event.key === "ArrowDown" && !open) this.#suggestEntries();
    else if (event.key === "ArrowDown") this.#list.moveActiveOption(1);
    else if (event.key === "ArrowUp") this.#list.moveActiveOption(-1);
    else if (event.key === "Escape" && open) this.#closeList();
    else if (event.key === "Enter" && active) active.onSelect();
    else if (event.key === "Enter") this.#commitText();
    else if (event.key === "Backspace" && !this.#input.value && !event.repeat)
      this.#setCodes(this.#getCodes().slice(0, -1));
    else return;
    event.preventDefault();
  }

  /** An input would join the cells of a spreadsheet with spaces. @param {ClipboardEvent} event */
  #handlePaste(event) {
    const cells = (event.clipboardData?.getData("text") ?? "").trim().split(/\s*[\t\n\r]\s*/);
    if (cells.length < 2) return;
    event.preventDefault();
    // Quoted cells cannot be taken for one name with commas.
    this.#input.value = cells.map((cell) => JSON.stringify(cell)).join(", ");
    this.#commitText();
  }

  #commitText() {
    this.#closeList();
    this.#pendingCommit = this.#pendingCommit
      .then(() => this.#resolveText())
      .catch((error) => this.#showMessage(describeError(error).message));
  }

  /** The text is one name, which may contain commas, or else a list. Unresolved names stay in the input. */
  async #resolveText() {
    const text = this.#input.value.trim();
    if (!text) return;
    /** @param {string} name */
    const resolveName = async (name) => ({
      name,
      entries:
        name.length > MAX_NAME_LENGTH
          ? []
          : await findExactMatches(this.#source, name, AbortSignal.timeout(LOOKUP_TIMEOUT_MS)),
    });
    let results = [await resolveName(text)];
    if (results[0].entries.length === 0 && parseItems(text)[0] !== text) {
      const names = parseItems(text);
      results = [];
      for (let start = 0; start < names.length; start += CONCURRENT_LOOKUP_COUNT) {
        const batch = names.slice(start, start + CONCURRENT_LOOKUP_COUNT);
        results.push(...(await Promise.all(batch.map(resolveName))));
      }
    }
    if (this.#input.value.trim() !== text) return;
    const unresolved = results.filter(({ entries }) => entries.length !== 1);
    this.#addEntries(
      results.flatMap(({ entries }) => (entries.length === 1 ? entries : [])),
      unresolved.length === results.length ? text : formatItems(unresolved.map(({ name }) => name)),
    );
    if (unresolved.length === 0) return;
    const unknown = unresolved
      .filter(({ entries }) => entries.length === 0)
      .map(({ name }) => `“${name}”`);
    this.#showMessage(
      unknown.length > 0
        ? `Unknown ${this.#source.getNoun()} ${formatNames(unknown, 3)}. Not applied.`
        : `Several have the name “${unresolved[0].name}”. Choose one.`,
    );
    if (document.activeElement === this.#input) this.#suggestEntries();
  }
}
