/** Browser tests, which run in order. ConsoleTest.java starts their cluster and sets the environment. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM, CLUSTER_FILE = "", TOKEN_DIRECTORY = "" } = process.env;
const MARKUP_ITEM = '<img src="x">, <b>bold</b>';
/** @type {{queryUrls: string[], processes: {id: string, url: string, pidFile: string}[]}} */
const cluster = JSON.parse(readFileSync(CLUSTER_FILE, "utf8"));

const browser = await chromium.launch({ executablePath: CHROMIUM });
// The cluster has its own certificate authority.
const page = await browser.newPage({ ignoreHTTPSErrors: true, baseURL: cluster.queryUrls[0] });
page.setDefaultTimeout(60_000);
/** @type {Error[]} */
const pageErrors = [];
page.on("pageerror", (error) => pageErrors.push(error));

/** @param {string} name */
function readToken(name) {
  return readFileSync(resolve(TOKEN_DIRECTORY, `${name}.token`), "utf8").trim();
}

/** @param {string} url @param {string} contentType @param {string} body */
async function sendPut(url, contentType, body) {
  const headers = {
    Authorization: `Bearer ${readToken("administrator")}`,
    "Content-Type": contentType,
  };
  const response = await fetch(url, { method: "PUT", headers, body });
  assert.equal(response.status, 200, await response.text());
}

/** @param {string} site @param {[number, string[]][]} repeatedBaskets */
function insertBaskets(site, repeatedBaskets) {
  const url = cluster.processes.find(({ id }) => id === `${site}-primary`)?.url;
  const lines = repeatedBaskets.map(([count, items]) => `${JSON.stringify(items)}\n`.repeat(count));
  return sendPut(`${url}/v1/sites/${site}/batches/first`, "application/x-ndjson", lines.join(""));
}

/** @param {string} selector @param {string | RegExp} text */
function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

before(async () => {
  await insertBaskets("north", [
    [30, ["tea", "jam"]],
    [20, ["4011", MARKUP_ITEM]],
  ]);
  await insertBaskets("south", [
    [10, ["tea", "jam"]],
    [35, ["jam"]],
    [5, [..."abcdefgh"]],
  ]);
  const catalog = { items: [{ code: "4011", name: "Bananas", category: "Fruit" }] };
  await sendPut(`${cluster.queryUrls[0]}/v1/catalog`, "application/json", JSON.stringify(catalog));
});
afterEach(() => assert.deepEqual(pageErrors, []));
after(() => browser.close());

test("asks for a token until one is accepted", async () => {
  await page.goto("/?threshold=10%25");
  await page.getByLabel("Analyst token").fill("invalid");
  await page.keyboard.press("Enter");
  await waitForText("dialog", "The token was refused");
  await page.getByLabel("Analyst token").fill(readToken("analyst"));
  await page.keyboard.press("Enter");

  await waitForText("#answer-status", "exact");
  await waitForText("#answer-facts", /Baskets100Minimum count10.*Cut age\d+ s/);
  await waitForText("#page-summary", "1–6 of 6 itemsets");
  await waitForText("#health-summary", "2 healthy");
});

test("filters by catalog, keeps item text as text, and counts a selected row", async () => {
  await page.getByLabel("Search").fill("banan");
  await waitForText("#page-summary", "of 2 itemsets");
  await page.getByText(MARKUP_ITEM).click();

  await waitForText("#itemset-sites", /Exact count20.*north2040%south00%/);
  assert.equal(await page.locator("main img, main b").count(), 0);
});

test("exports the filtered result", async () => {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "CSV" }).click(),
  ]);

  const lines = readFileSync(await download.path(), "utf8")
    .trim()
    .split("\n");
  assert.equal(lines.length, 3);
  assert.ok(lines.includes('"[""4011""]","[""Bananas""]",20,0.2'));
});

test("lowers the threshold, pages, and restores the view from its URL", async () => {
  await page.getByLabel("Search").clear();
  await page.getByRole("slider").fill("0.5");
  await waitForText("#page-summary", "1–50 of 261 itemsets");
  await page.getByRole("button", { name: "Next" }).click();
  await waitForText("#page-summary", "51–100 of 261");

  await page.goto(page.url());

  await waitForText("#page-summary", "51–100 of 261");
  await waitForText("#itemset-sites", "Exact count20");
  await page.getByLabel("Kind").selectOption("maximal");
  await waitForText("#page-summary", "1–3 of 3 itemsets");
});

test("shows rules as a table and a plot", async () => {
  await page.goto("/?threshold=30%25");
  await page.getByLabel("Rules", { exact: true }).check();

  await waitForText("#result-table", "teajam40%100%1.330.100∞");
  assert.equal(await page.locator("#rule-plot circle").count(), 2);
  await page.getByLabel("Min confidence").fill("0.9");
  await page.keyboard.press("Enter");
  await waitForText("#page-summary", "Rules 1–1");
});

test("explains an invalid threshold and an empty result", async () => {
  await page.goto("/?threshold=50");
  await waitForText("#answer-error", "above 0 and at most 1");
  await page.goto("/?threshold=90%25");
  await waitForText("#result-table", "No itemset is in at least 90 of 100 baskets");
});

test("shows intervals and names the site while one is unreachable", async () => {
  await page.goto("/?threshold=10%25");
  await waitForText("#answer-status", "exact");
  const pids = cluster.processes
    .filter(({ id }) => id.startsWith("south"))
    .map(({ pidFile }) => parseInt(readFileSync(resolve(dirname(CLUSTER_FILE), pidFile), "utf8")));
  pids.forEach((pid) => process.kill(pid, "SIGSTOP"));
  await waitForText("#health-summary", "1 unreachable");
  await page.getByRole("button", { name: "Run query" }).click();

  await waitForText("#answer-status", "approximate");
  await waitForText("#answer-warning", "Unreachable: south");
  await waitForText("#result-table", "75 – 75");

  pids.forEach((pid) => process.kill(pid, "SIGCONT"));
  await waitForText("#answer-status", "exact");
  await waitForText("#result-table", "jam7575%");
});
