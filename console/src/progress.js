/** Says what a running operation waits for, and for how long it has run. */
import { createElement, getElement } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

/** @typedef {{stage: string, completedSiteCount?: number, siteCount?: number}} Progress */

export class ProgressLine {
  #text = createElement("span", {});
  #bar = createElement("progress", { "aria-label": "Progress" });
  #element;
  #description = "";
  #startTime = 0;
  #timer = 0;

  /** @param {string} id */
  constructor(id) {
    this.#element = getElement(id);
    this.#element.replaceChildren(this.#bar, this.#text);
    this.#element.hidden = true;
  }

  /** @param {Progress} progress whose `stage` is a name of the API, or a phrase */
  showProgress({ stage, completedSiteCount = 0, siteCount }) {
    if (this.#element.hidden) {
      this.#startTime = Date.now();
      this.#timer = window.setInterval(() => this.#renderText(), 1000);
      this.#element.hidden = false;
    }
    const words = stage.replace(/(?<=[a-z])[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
    this.#description = words.charAt(0).toUpperCase() + words.slice(1);
    if (siteCount) {
      this.#description += `: ${formatCount(completedSiteCount)} of ${formatQuantity(siteCount, "site")}`;
      this.#bar.setAttribute("value", `${completedSiteCount / siteCount}`);
    } else {
      this.#bar.removeAttribute("value");
    }
    this.#renderText();
  }

  hideProgress() {
    clearInterval(this.#timer);
    this.#element.hidden = true;
  }

  #renderText() {
    this.#text.textContent = `${this.#description} (${formatDuration(Date.now() - this.#startTime)})`;
  }
}
