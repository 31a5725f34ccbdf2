/** Keeps the keyboard focus near an element that is removed, hidden or disabled. */

const FOCUSABLE = ":is(button, input, select, [tabindex]):not([tabindex='-1'])";

/** The focused element, and the ancestors that it had. @type {HTMLElement[]} */
let focusPath = [];

/** @param {Element} element */
function isUsable(element) {
  return element.checkVisibility() && !element.matches(":disabled");
}

function restoreFocus() {
  const [element, ...ancestors] = focusPath;
  if (!element || isUsable(element)) return;
  focusPath = [];
  if (document.activeElement !== element && document.activeElement !== document.body) return;
  const candidates = ancestors.flatMap((ancestor) => [...ancestor.querySelectorAll(FOCUSABLE)]);
  /** @type {HTMLElement | undefined} */ (candidates.find(isUsable))?.focus({
    preventScroll: true,
  });
}

export function initializeFocus() {
  document.addEventListener("focusin", (event) => {
    focusPath = event.composedPath().filter((target) => target instanceof HTMLElement);
  });
  new MutationObserver(restoreFocus).observe(document.body, {
    subtree: true,
    childList: true,
    attributeFilter: ["hidden", "disabled"],
  });
}
