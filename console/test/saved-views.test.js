/** A saved result reopens with the rows that were saved. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  enterText,
  getField,
  holdRequests,
  openConsole,
  openExactAnswer,
  page,
  saveView,
  waitForText,
} from "./browser.js";
import { callLeader, extendCatalog, retryOperation } from "./cluster.js";

/** @param {string} name */
async function openSavedResult(name) {
  await clickButton("Saved results");
  await clickButton(name);
}

test("keeps the kind, the filters and the order, for each result its own", async (context) => {
  const name = "Valentine's week, हिन्दी";
  await openConsole("threshold=10%&view=rules&search=jam&minConfidence=&sort=confidence&order=asc");
  await saveView(context, name);
  await getField("Search").fill("");
  await getField("Itemsets").check();
  await saveView(context, "everything");

  await page.goto(new URL("/?threshold=20%25&minLength=2&search=tea", page.url()).href);
  await openSavedResult(name);
  await waitForText("#result-table tbody", /^jam ?Thé vert, loose tea 40% 53.3%.* 100%/);
  await waitForText("#page-summary", "of 2 rules");
  assert.equal(await getField("Min confidence").inputValue(), "");
  await getField("Search").fill("");
  await waitForText("#page-summary", "of 4 rules");
  await page.reload();
  await waitForText("#page-summary", "of 4 rules");

  await openSavedResult("everything");
  await waitForText("#page-summary", "of 6 itemsets");
  await clickButton("Back to live data");
  await waitForText("#page-summary", /of 1 itemset$/);
  assert.equal(await getField("Search").inputValue(), "tea");

  await page.goto(new URL(`/?saved=${encodeURIComponent(name)}`, page.url()).href);
  await waitForText("#page-summary", "of 2 rules");
});

test("saves an open result under its own name, and stays on its view", async (context) => {
  await openConsole("threshold=5%");
  await saveView(context, "draft");
  await openSavedResult("draft");
  await enterText("Min items", "2");
  await waitForText("#page-summary", "of 249 itemsets");

  await saveView(context, "draft");

  await waitForText("#saved-description", "min items 2");
  await clickButton("Next");
  await waitForText("#page-summary", "51–100 of 249 itemsets");
  assert.deepEqual(await page.locator(".error:visible").allInnerTexts(), []);
});

test("keeps the time of a result that is saved under its own name", async (context) => {
  await openConsole("threshold=10%");
  await saveView(context, "draft");
  const { savedAt } = await callLeader("GET", "/v1/saved-results/draft");
  await openSavedResult("draft");
  await enterText("Min items", "2");
  // The time has whole seconds.
  await retryOperation(async () => assert.ok(Date.now() > Date.parse(savedAt) + 1000));

  await saveView(context, "draft");

  const saved = await callLeader("GET", "/v1/saved-results/draft");
  assert.deepEqual([saved.savedAt, saved.view.minLength], [savedAt, 2]);
});

test("keeps a filter that is being typed when the saved view arrives", async (context) => {
  await openConsole("threshold=10%");
  await saveView(context, "draft");
  const held = await holdRequests("**/v1/saved-results/draft");
  await openSavedResult("draft");
  // Without an input event, no timer applies the text before the view arrives.
  await getField("Min items").evaluate((field) => {
    field.focus();
    field.value = "2";
  });

  held.release();

  await waitForText("#saved-description", "”: ");
  assert.equal(await getField("Min items").inputValue(), "2");
});

test("keeps the rows of a saved search after a product is renamed", async (context) => {
  await extendCatalog(context, [{ code: "c", name: "Bananas, dried" }]);
  await openExactAnswer("threshold=5%&search=banan");
  await waitForText("#page-summary", "of 130 itemsets");
  await saveView(context, "bananas");

  await extendCatalog(context, [{ code: "c", name: "Chips" }]);
  await page.goto(new URL("/?saved=bananas", page.url()).href);

  await waitForText("#page-summary", "of 130 itemsets");
});

test("keeps the item's count and the note on masked counts of saved substitutes", async (context) => {
  await openExactAnswer("threshold=10%&view=substitutes&item=4011");
  const facts = /With 4011 20 .*Small counts are hidden/;
  await waitForText("#answer", facts);
  await saveView(context, "instead of bananas");

  await page.goto(new URL("/?saved=instead of bananas", page.url()).href);

  await waitForText("#answer", facts);
});

test("keeps the filters of substitutes", async (context) => {
  await openConsole("threshold=10%&view=substitutes&item=4011&maxPValue=0.01&sort=itemCount");
  await saveView(context, "instead of bananas");
  await page.goto(new URL("/?saved=instead of bananas", page.url()).href);
  await waitForText("#result-table tbody", /^Thé vert, loose tea 40 .* jam 75 [^<]*< 0.001$/);
  await waitForText("#saved-description", "instead of 4011");
});

test("applies a saved filter that has no control", async (context) => {
  const { resultId } = await callLeader("POST", "/v1/queries", { minCount: 10, exactOnly: true });
  const view = { type: "rules", minLeverage: 0.15 };
  await callLeader("PUT", "/v1/saved-results/leverage", { resultId, view });
  context.after(() => callLeader("DELETE", "/v1/saved-results/leverage"));

  await openConsole("saved=leverage");

  await waitForText("#page-summary", "of 2 rules");
  await waitForText("#saved-description", "rules; min leverage 0.15");
});
