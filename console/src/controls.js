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
import { showNotice } from "./notice.js";
import { parseFraction } from "./numbers.js";
import { getPageNumber, replacePageNumber } from "./pagination.js";
import { CATEGORY_SOURCE, createItemSource, SITE_SOURCE } from "./picker-sources.js";
import { Picker } from "./picker.js";
import { selectView } from "./result-view.js";
import { selectDefaultBaseline, selectPreviousPeriod } from "./scope.js";
import {
  form,
  getDefaults,
  getField,
  getValue,
  ITEM_FIELDS,
  loadFromUrl,
  saveToUrl,
  setFields,
  writeFields,
} from "./state.js";

const SEARCH_DEBOUNCE_MS = 150;
/** A date input reports a change for each typed digit. */
const DATE_DEBOUNCE_MS = 600;
/** @type {Record<string, string>} */
const DEFAULT_THRESHOLDS = { minSupport: "0.5%", minCount: "1,000", topK: "100" };
/** A change to any other field returns to page 1. */
const PAGE_INDEPENDENT_FIELDS = ["page", "itemset", "metadata"];

const slider = getInput("slider");
const getLevel = () => (getValue("saved") ? getScope()?.level : getValue("level") || undefined);
const itemSource = createItemSource(() => ({ level: getLevel(), answer: getSession()?.answer }));
const pickers = [
  ...ITEM_FIELDS.map((name) => new Picker(getField(name), itemSource)),
  ...["includeCategory", "excludeCategory"].map(
    (name) => new Picker(getField(name), CATEGORY_SOURCE),
  ),
  ...["sites", "base.sites"].map((name) => new Picker(getField(name), SITE_SOURCE)),
];
/** What a change to a field implies for others. @type {Record<string, () => void>} */
const DEPENDENT_CHANGES = {
  thresholdType: () => writeFields({ threshold: DEFAULT_THRESHOLDS[getValue("thresholdType")] }),
  level: () => writeFields(getDefaults(ITEM_FIELDS)),
  view: () => writeFields(getDefaults(["sort", "order"])),
  compare() {
    writeFields(getDefaults(["sort", "order"]));
    if (getValue("compare")) selectDefaultBaseline();
  },
};
let debounceTimer = 0;
let appliedRowsKey = "";

function getRowsKey() {
  return JSON.stringify(
    [...new FormData(form)].filter(([name]) => !PAGE_INDEPENDENT_FIELDS.includes(name)),
  );
}

/** @param {"pushState" | "replaceState"} historyMethod */
function applyControls(historyMethod = "pushState") {
  clearTimeout(debounceTimer);
  if (getRowsKey() !== appliedRowsKey) writeFields({ page: 1 });
  appliedRowsKey = getRowsKey();
  saveToUrl(historyMethod);
  showNotice("result-warning");
  refreshAnalysis();
}

/** @param {number} delayMs */
function scheduleApply(delayMs) {
  clearTimeout(debounceTimer);
  debounceTimer = window.setTimeout(() => applyControls(), delayMs);
}

function applyUrl() {
  loadFromUrl();
  appliedRowsKey = getRowsKey();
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
    baseline: viewName === "comparison",
    "comparison-heading": viewName === "comparison",
    "view-tabs": viewName !== "comparison",
    "rule-controls": viewName === "rules",
    "include-category": hasCategories || getValue("includeCategory"),
    "exclude-category": hasCategories || getValue("excludeCategory"),
  };
  for (const [id, visible] of Object.entries(visibility)) getElement(id).hidden = !visible;
  const minSupport = getSession()?.question.minSupport;
  slider.disabled = getValue("thresholdType") !== "minSupport";
  if (minSupport && !slider.matches(":active"))
    slider.value = `${Math.log10(100 * parseFraction(minSupport))}`;
  for (const picker of pickers)
    picker.renderValue(`${directory.catalog.catalogVersion} ${getLevel()}`);
}

/** Loads the URL's state, and starts its query. */
export function initializeControls() {
  form.addEventListener("change", (event) => {
    const field = /** @type {HTMLInputElement} */ (event.target);
    DEPENDENT_CHANGES[field.name]?.();
    if (field.type === "date") scheduleApply(DATE_DEBOUNCE_MS);
    else applyControls();
  });
  // Applying a field on blur may move the button before the click ends, so the click moves the focus.
  for (const type of ["mousedown", "click"]) {
    form.addEventListener(
      type,
      (event) => {
        const button = /** @type {Element} */ (event.target).closest("button");
        if (type === "click") button?.focus();
        else if (button) event.preventDefault();
      },
      { capture: true },
    );
  }
  getField("search").addEventListener("input", () => scheduleApply(SEARCH_DEBOUNCE_MS));
  slider.addEventListener("input", () =>
    writeFields({ threshold: `${Number((10 ** slider.valueAsNumber).toPrecision(2))}%` }),
  );
  getElement("run").addEventListener("click", () => {
    replacePageNumber(1);
    restartAnalysis();
  });
  getElement("previous-period").addEventListener("click", () => {
    selectPreviousPeriod();
    applyControls();
  });
  getElement("previous-page").addEventListener("click", () =>
    setFields({ page: getPageNumber() - 1 }),
  );
  getElement("next-page").addEventListener("click", () => setFields({ page: getPageNumber() + 1 }));
  analysisEvents.addEventListener("change", renderControls);
  window.addEventListener("popstate", applyUrl);
  applyUrl();
  form.inert = false;
}
