/** Applies the user's changes to the form, and shows the controls that suit its state. */
import {
  analysisEvents,
  getScope,
  getSession,
  refreshAnalysis,
  restartAnalysis,
} from "./analysis.js";
import { directory } from "./directory.js";
import { getElement, getInput } from "./dom.js";
import { InputError } from "./errors.js";
import { formatItems } from "./format.js";
import { checkLinkCodes } from "./link-codes.js";
import { parseFraction } from "./numbers.js";
import { getPageNumber, replacePageNumber } from "./pagination.js";
import { createCategorySource, createItemSource, SITE_SOURCE } from "./picker-sources.js";
import { Picker } from "./picker.js";
import { readSelection } from "./result-rows.js";
import { selectView } from "./result-view.js";
import {
  BASELINE_FIELDS,
  deriveBaseline,
  isBaselineDerived,
  removeDefaultBaseline,
  selectDefaultBaseline,
  selectPreviousPeriod,
} from "./scope.js";
import {
  form,
  getDefaults,
  getField,
  getList,
  getValue,
  ITEM_FIELDS,
  listChangedFields,
  loadFromUrl,
  readUrlParameters,
  saveToUrl,
  setFields,
  TREND_FIELDS,
  writeFields,
} from "./state.js";

/** @typedef {Awaited<ReturnType<typeof commitView>>} CommittedView */

const LINK_CHECK_TIMEOUT_MS = 60_000;
const SEARCH_DEBOUNCE_MS = 150;
/** A date input reports a change for each typed digit. */
const DATE_DEBOUNCE_MS = 600;
/** @type {Record<string, string>} */
const DEFAULT_THRESHOLDS = { minSupport: "0.5%", minCount: "1,000", topK: "100" };
/** A change to any other field returns to page 1. */
const PAGE_INDEPENDENT_FIELDS = ["page", "itemset", "metadata", ...TREND_FIELDS];

const slider = getInput("slider");
const getLevel = () => (getValue("saved") ? getScope()?.level : getValue("level") || undefined);
const getContext = () => ({ level: getLevel(), answer: getSession()?.answer });
const catalogSource = createItemSource(getContext);
/** The catalog lacks the item groups of the scope. @type {typeof catalogSource} */
const itemSource = {
  ...catalogSource,
  findMatches: async (text, signal) =>
    Object.hasOwn(getScope()?.itemGroups ?? {}, text)
      ? { items: [{ code: text }], matchCount: 1 }
      : catalogSource.findMatches(text, signal),
};
const pickers = [
  ...ITEM_FIELDS.map((name) => new Picker(getField(name), itemSource)),
  ...["includeCategory", "excludeCategory"].map(
    (name) => new Picker(getField(name), createCategorySource(getContext)),
  ),
  ...["sites", "base.sites"].map((name) => new Picker(getField(name), SITE_SOURCE)),
];
/** What a change to a field implies for others. @type {Record<string, () => void>} */
const DEPENDENT_CHANGES = {
  thresholdType: () => writeFields({ threshold: DEFAULT_THRESHOLDS[getValue("thresholdType")] }),
  level: () => writeFields(getDefaults(ITEM_FIELDS)),
  item: () => writeFields({ item: formatItems(getList("item").slice(-1)) }),
  view() {
    writeFields({ sort: "", order: "" });
    if (getValue("view") === "substitutes") selectSubstitutedItem();
  },
  compare() {
    writeFields({ sort: "", order: "" });
    if (getValue("compare")) selectDefaultBaseline();
    else removeDefaultBaseline();
  },
  ...Object.fromEntries(BASELINE_FIELDS.map((name) => [name, () => writeFields({ baseline: "" })])),
};
let debounceTimer = 0;
/** Whether the newest history entry is from typing a search, which further typing replaces. */
let isTypingSearch = false;
let rowsKeyBeforeClick = "";

/** Takes the item from the other fields, and again once the text that is being typed has become codes. */
async function selectSubstitutedItem() {
  const chosenItems = getList("item");
  const selectItem = () =>
    formatItems([...chosenItems, ...["include", "itemset"].flatMap(getList)].slice(0, 1));
  const item = selectItem();
  writeFields({ item });
  await Promise.allSettled(pickers.map((picker) => picker.waitForCommit()));
  if (getValue("view") !== "substitutes" || getValue("item") !== item || selectItem() === item)
    return;
  writeFields({ item: selectItem() });
  applyControls("replaceState");
}

/** @param {string[][]} parameters of a URL */
function getRowsKey(parameters) {
  return JSON.stringify(parameters.filter(([name]) => !PAGE_INDEPENDENT_FIELDS.includes(name)));
}

/** @param {"pushState" | "replaceState"} historyMethod */
function applyControls(historyMethod = "pushState") {
  clearTimeout(debounceTimer);
  isTypingSearch = false;
  deriveBaseline();
  const rowsChanged = getRowsKey(listChangedFields()) !== getRowsKey([...readUrlParameters()]);
  writeFields({ page: rowsChanged ? 1 : getPageNumber() });
  saveToUrl(historyMethod);
  refreshAnalysis();
}

/** @param {() => void} apply @param {number} delayMs */
function scheduleApply(apply, delayMs) {
  clearTimeout(debounceTimer);
  debounceTimer = window.setTimeout(apply, delayMs);
}

function applySearch() {
  const previousUrl = location.href;
  const continuesSearch = isTypingSearch;
  applyControls(continuesSearch ? "replaceState" : "pushState");
  isTypingSearch = continuesSearch || location.href !== previousUrl;
}

/** @param {HTMLInputElement} field */
function handleChange(field) {
  DEPENDENT_CHANGES[field.name]?.();
  if (field.type !== "date") return applyControls();
  field.setCustomValidity("");
  scheduleApply(() => applyControls(), DATE_DEBOUNCE_MS);
}

function applyUrl() {
  loadFromUrl();
  deriveBaseline();
  saveToUrl("replaceState");
  applyControls("replaceState");
}

/** Applies text that was just typed, and returns the session for it. */
export async function commitControls() {
  await Promise.all(pickers.map((picker) => picker.waitForCommit()));
  applyControls();
  const session = getSession();
  if (!session) throw new InputError("Correct the question first.");
  return session;
}

/** Returns the session and the rows that the controls select now, whatever the user changes later. */
export async function commitView() {
  const session = await commitControls();
  // The view of a saved result arrives with its answer.
  if (session.question.saved) await session.useSettledAnswer(async () => {});
  return { session, selection: readSelection(selectView(session.answer), session.answer) };
}

/** A filter that the same click has applied starts at page 1. @param {number} step */
function turnPage(step) {
  if (getRowsKey([...readUrlParameters()]) === rowsKeyBeforeClick)
    setFields({ page: getPageNumber() + step });
}

function renderControls() {
  const { name: viewName } = selectView(getSession()?.answer);
  const saved = Boolean(getValue("saved"));
  const hasCategories =
    getLevel() !== "category" &&
    directory.catalog.levels.some(({ name, valueCount }) => name === "category" && valueCount > 0);
  const visibility = {
    "threshold-controls": !saved,
    scope: !saved,
    "saved-banner": saved,
    "itemset-live-note": saved,
    "baseline-follows": isBaselineDerived(),
    "view-tabs": viewName !== "comparison" && !(saved && viewName === "substitutes"),
    "substitutes-tab": !saved,
    "item-field": viewName === "substitutes" && !saved,
    "include-category": hasCategories || getValue("includeCategory"),
    "exclude-category": hasCategories || getValue("excludeCategory"),
  };
  for (const [id, visible] of Object.entries(visibility)) getElement(id).hidden = !visible;
  for (const element of form.querySelectorAll("[data-views]"))
    element.toggleAttribute("hidden", !element.getAttribute("data-views")?.includes(viewName));
  const minSupport = getSession()?.question.minSupport;
  slider.disabled = getValue("thresholdType") !== "minSupport";
  if (minSupport && !slider.matches(":active"))
    slider.value = `${Math.log10(100 * parseFraction(minSupport))}`;
  for (const picker of pickers)
    picker.renderValue(`${directory.catalog.catalogVersion} ${getLevel()}`);
}

/** Loads the URL's state, and starts its query. */
export async function initializeControls() {
  form.addEventListener("change", (event) =>
    handleChange(/** @type {HTMLInputElement} */ (event.target)),
  );
  // An invalid date has the same value as none, so a change between the two has no event.
  form.addEventListener("keyup", ({ target, key }) => {
    const field = /** @type {HTMLInputElement} */ (target);
    if (field.type === "date" && !field.value && /^(\d|Backspace|Delete|Arrow(Up|Down))$/.test(key))
      handleChange(field);
  });
  // Applying a field on blur may move the button before the click ends, so the click moves the focus.
  for (const type of ["mousedown", "click"]) {
    form.addEventListener(
      type,
      (event) => {
        const button = /** @type {Element} */ (event.target).closest("button");
        rowsKeyBeforeClick = getRowsKey([...readUrlParameters()]);
        if (type === "click") button?.focus();
        else if (button) event.preventDefault();
      },
      { capture: true },
    );
  }
  // The same for tabs and checkboxes. At `click` they have toggled, which the blur would apply too.
  form.addEventListener("mousedown", (event) => {
    const control = /** @type {Element} */ (event.target).closest("label")?.control;
    if (!control?.matches("[type=radio], [type=checkbox]") || event.button !== 0) return;
    event.preventDefault();
    window.addEventListener("mouseup", () => control.focus({ preventScroll: true }), {
      once: true,
    });
  });
  getField("search").addEventListener("input", () =>
    scheduleApply(applySearch, SEARCH_DEBOUNCE_MS),
  );
  slider.addEventListener("input", () =>
    writeFields({ threshold: `${Number((10 ** slider.valueAsNumber).toPrecision(2))}%` }),
  );
  // A drag that ends where it began has no `change` event, but has rewritten the threshold.
  for (const type of ["pointerup", "pointercancel"])
    slider.addEventListener(type, () => applyControls());
  getElement("run").addEventListener("click", () => {
    replacePageNumber(1);
    restartAnalysis();
  });
  getElement("previous-period").addEventListener("click", () => {
    selectPreviousPeriod();
    applyControls();
  });
  getElement("previous-page").addEventListener("click", () => turnPage(-1));
  getElement("next-page").addEventListener("click", () => turnPage(1));
  analysisEvents.addEventListener("change", renderControls);
  window.addEventListener("popstate", applyUrl);
  loadFromUrl();
  await checkLinkCodes(itemSource, AbortSignal.timeout(LINK_CHECK_TIMEOUT_MS)).catch((error) =>
    console.warn("Cannot check the codes of the link", error),
  );
  applyUrl();
  form.inert = false;
}
