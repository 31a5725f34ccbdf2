/** Tables, charts and exports of a healthy cluster. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  enterText,
  getField,
  openConsole,
  page,
  selectOption,
  waitForText,
} from "./browser.js";
import { callLeader, CATALOG, MARKUP_ITEM, retryOperation } from "./cluster.js";

test("searches, keeps item text as text, and counts a selected row at every site", async () => {
  await openConsole("threshold=10%", "administrator");
  await getField("Search").fill("banan");
  await waitForText("#page-summary", "of 2 itemsets");
  await page.getByText(MARKUP_ITEM).click();

  await waitForText("#itemset-table tbody", "north 20 50 40% south 0 50 0%");
  await clickButton("Baskets", "#itemset-table");
  await waitForText("#itemset-table tbody", "south 0 50 0% north 20 50 40%");
  await getField("Exclude items").fill("bold");
  await waitForText("[role=listbox]", MARKUP_ITEM);
  assert.equal(await page.locator("main img, main b").count(), 0);
});

test("shows an analyst small counts as intervals", async () => {
  await openConsole("threshold=10%&itemset=4011");
  await waitForText("#itemset-table", "south 0 – 4 50 0% – 8%");
  await waitForText("#itemset-warning", "Ranges hide small counts");
});

test("applies filters before top k", async () => {
  await openConsole("thresholdType=topK&threshold=10");
  await enterText("Min items", "2");
  await enterText("Max items", "2");
  await waitForText("#result-table td:nth-child(2)", /^2( 2){9}$/);
  await getField("Search").fill("fruit");
  await waitForText("#result-table td:nth-child(3)", /^20( 5){9}$/);
});

test("sorts by a column, stops at the last page, and goes back", async () => {
  await openConsole("threshold=10%");
  await page.getByRole("slider").fill("0.7");
  await waitForText("#page-summary", "1–50 of 261 itemsets");
  await waitForText("#answer-status", "Exact");
  await clickButton("Size");
  await waitForText("#result-table tbody tr:first-child", /h 8 5 5%$/);
  await clickButton("Next");
  await page.reload();
  await waitForText("#page-summary", "51–100 of 261");
  await enterText("Page", "99");
  await waitForText("#page-summary", "251–261 of 261");
  await waitForText("#page-count", "of 6");
  await selectOption("kind", "maximal");
  await waitForText("#page-summary", "1–3 of 3 itemsets");

  for (const expected of [/^251–261/, /^51–100/, /^1–50/]) {
    await page.goBack();
    await waitForText("#page-summary", expected);
  }
  await page.goBack();
  await waitForText("#result-table tbody tr:first-child", "jam 1 75 75%");
});

test("filters, sorts and pages rules", async () => {
  await openConsole("threshold=5%&view=rules");
  await waitForText("#page-summary", "1–50 of more than 2,000 rules");
  await enterText("Page", "999");
  await waitForText("#page-summary", "6,051–6,054 of 6,054 rules");

  await enterText("Max lift", "1,5");
  await waitForText("#page-summary", "1–2 of 2 rules");
  await clickButton("Confidence");
  await waitForText("#result-table tbody tr:first-child", "jam 40% 100% 1.33 0.100 ∞");
  await waitForText("#result-table [aria-sort=descending]", "Confidence");
  await clickButton("Confidence");
  await waitForText("#result-table tbody tr:first-child", "40% 53.3%");
  assert.equal(await page.locator("#rule-plot circle").count(), 2);
});

test("exports the whole result of a threshold that was just typed", async () => {
  await openConsole("threshold=10%");
  await waitForText("#page-summary", "of 6 itemsets");
  // The first stream has only an incomplete answer.
  const incomplete = await callLeader("POST", "/v1/queries", {
    minSupport: "30%",
    exactOnly: true,
  });
  const body = `${JSON.stringify({ ...incomplete, status: "approximate" })}\n`;
  await page.route("**/v1/queries", (route) => route.fulfill({ body }), { times: 1 });
  await getField("Threshold").fill("5%");

  const { name, lines } = await downloadFile("CSV");

  assert.equal(name, "itemsets-exact.csv");
  assert.equal(lines.length, 1 + 261);
});

test("exports the names of a catalog that was loaded later, with a byte order mark", async () => {
  await callLeader("PUT", "/v1/catalog", { items: [] });
  await openConsole("threshold=10%");
  await waitForText("#page-summary", "of 6 itemsets");
  await callLeader("PUT", "/v1/catalog", { items: CATALOG });

  const { lines } = await downloadFile("CSV");

  assert.equal(lines[0], "\uFEFFitems,names,count,support");
  assert.ok(lines.includes('"tea","Thé vert, loose",40,0.4'));
  await waitForText("#result-table", "Bananas");
});

test("keeps the size of chart labels in a narrow window", async () => {
  await openConsole("threshold=10%&view=rules&itemset=jam");
  await waitForText("#itemset-chart", "2 sites");
  await waitForText("#rule-plot", "4 rules");
  await page.setViewportSize({ width: 380, height: 800 });

  await retryOperation(async () => {
    for (const figure of ["#rule-plot", "#itemset-chart"]) {
      const box = await page.locator(`${figure} text`).first().boundingBox();
      assert.ok(box && box.height >= 11, `${figure} has labels of ${box?.height} px`);
    }
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 380);
  });
});

test("moves through rows with the arrow keys, and past them with one Tab", async () => {
  await openConsole("threshold=5%");
  await waitForText("#answer-status", "Exact");
  await page.locator("#result-table[aria-busy=false] tbody tr").first().focus();
  for (const key of ["ArrowDown", "Enter", "Tab"]) await page.keyboard.press(key);

  await waitForText("#itemset-facts", "Baskets 40");
  assert.equal(await page.locator(":focus").getAttribute("name"), "page");
});
