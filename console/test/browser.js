/** Gives each test of the importing file a new page, and operates it. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, beforeEach } from "node:test";
import { chromium } from "playwright-core";
import {
  callLeader,
  findLeader,
  loadData,
  readToken,
  retryOperation,
  TIMEOUT_MS,
} from "./cluster.js";

await loadData();
// The cluster has its own certificate authority, which a service worker needs to be trusted too.
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM,
  args: ["--ignore-certificate-errors"],
});
/** @type {import("playwright-core").Page} */
export let page;
/** @type {Error[]} */
let pageErrors = [];

beforeEach(async () => {
  page = await (await browser.newContext()).newPage();
  page.context().setDefaultTimeout(TIMEOUT_MS);
  pageErrors = [];
  page.on("pageerror", (error) => pageErrors.push(error));
  page.on("dialog", (dialog) => dialog.accept());
});
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.context().close();
  assert.deepEqual(pageErrors, []);
});
after(() => browser.close());

/** @param {string} label */
export function getField(label) {
  return page.getByLabel(label, { exact: true });
}

/** Replaces the text of a field, and presses Enter. @param {string} label @param {string} text */
export async function enterText(label, text) {
  await getField(label).fill(text);
  await getField(label).press("Enter");
}

/** @param {string} name */
export function clickButton(name, selector = "body") {
  return page.locator(selector).getByRole("button", { name, exact: true }).click();
}

/** @param {string} name of a select @param {string} value */
export function selectOption(name, value) {
  return page.locator(`select[name="${name}"]`).selectOption(value);
}

/** Opens the console and signs in. @param {string} query */
export async function openConsole(query, role = "analyst") {
  await page.goto(`${(await findLeader()).url}/?${query.replaceAll("%", "%25")}`);
  await enterText("Analyst token", readToken(role));
  await page.locator("#controls:not([inert])").waitFor();
}

/** Waits for the visible text, in which each run of white space is one space. @param {string} selector @param {string | RegExp} expected */
export function waitForText(selector, expected) {
  return retryOperation(async () => {
    const texts = await page.locator(selector).filter({ visible: true }).allInnerTexts();
    const actual = texts.join(" ").replace(/\s+/g, " ").trim();
    const matches =
      typeof expected === "string" ? actual.includes(expected) : expected.test(actual);
    if (matches) return;
    const notices = await page.locator(".notice:visible").allInnerTexts();
    assert.fail(
      `${selector} has "${actual.slice(0, 500)}", expected "${expected}"; notices: ${notices}`,
    );
  });
}

/** Saves the current view until the end of the test. @param {import("node:test").TestContext} context @param {string} name */
export async function saveView(context, name) {
  context.after(() => callLeader("DELETE", `/v1/saved-results/${encodeURIComponent(name)}`));
  await clickButton("Saved results");
  await enterText("Save the current answer as", name);
  await retryOperation(async () =>
    assert.equal(await getField("Save the current answer as").inputValue(), ""),
  );
  await waitForText("#saved-list", name);
  await clickButton("Close");
}

/** Exports the current view, and returns the file. @param {string} buttonName */
export async function downloadFile(buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(buttonName)]);
  const lines = readFileSync(await download.path(), "utf8")
    .trimEnd()
    .split(/\r?\n/);
  return { name: download.suggestedFilename(), lines };
}

/**
 * Holds the requests to `url` that `filter` accepts, until `release` is called.
 * @param {string} url @param {(request: import("playwright-core").Request) => boolean} filter
 */
export async function holdRequests(url, filter = () => true) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(undefined)));
  let heldCount = 0;
  await page.route(url, async (route) => {
    if (filter(route.request())) {
      heldCount++;
      await released;
    }
    await route.fallback();
  });
  const waitForRequest = () => retryOperation(async () => assert.ok(heldCount > 0, url));
  return { release, waitForRequest };
}

/** Opens a query, and waits for the rows of its exact answer. @param {string} query */
export async function openExactAnswer(query, role = "analyst") {
  await openConsole(query, role);
  await waitForText("#answer-status", "Exact");
  await page.locator("#result-table[aria-busy=false] tbody").waitFor();
}

/** Refuses the result that the next request reads, as the server does after 60 s. */
export async function expireResult() {
  const json = { error: { code: "RESULT_EXPIRED", message: "expired" } };
  await page.route(
    (url) => url.pathname.startsWith("/v1/results/") && !url.search,
    (route) => route.fulfill({ status: 410, json }),
    { times: 1 },
  );
}

/** @param {string} label of a field @param {string} text */
export async function pasteText(label, text) {
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await getField(label).focus();
  await page.evaluate((value) => navigator.clipboard.writeText(value), text);
  await page.keyboard.press("ControlOrMeta+V");
}
