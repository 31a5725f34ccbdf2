/** Tokens, numbers and names, as users type them. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  enterText,
  getField,
  openConsole,
  openExactAnswer,
  page,
  selectOption,
  waitForText,
} from "./browser.js";
import { callLeader, CATALOG, findLeader, insertTemporaryBaskets, readToken } from "./cluster.js";

test("replaces a refused or malformed token, and signs out", async () => {
  await page.goto(`${(await findLeader()).url}/?threshold=10%25`);
  for (const [token, expected] of [
    ["invalid", "The token was refused"],
    ["“tökén”", "That is not a token"],
  ]) {
    await getField("Analyst token").click();
    await page.keyboard.insertText(token);
    await page.keyboard.press("Enter");
    await waitForText("#sign-in [role=alert]", expected);
  }
  await page.keyboard.press("Escape");
  await getField("Analyst token").click();
  await page.keyboard.insertText(` ${readToken("analyst")} `);
  await page.keyboard.press("Enter");
  await waitForText("#answer", /Exact.*Baskets 100 Minimum count 10 Sites 2 Data age \d+ s/);

  await clickButton("Sign out");

  await waitForText("#sign-in", "This cluster requires a token");
  assert.equal(await page.locator("#result-table tr").count(), 0);
});

test("accepts digit separators, and explains numbers that it cannot use", async () => {
  await openConsole("threshold=1");
  await waitForText("#threshold-hint", "Without a % sign, 1 means 100%");
  await enterText("Threshold", "50");
  await clickButton("Use 50%");
  await waitForText("#answer-facts", "Minimum count 50");
  await enterText("Threshold", "12,5 %");
  await waitForText("#answer-facts", "Minimum count 13");

  await selectOption("thresholdType", "minCount");
  for (const text of ["2,000", "3.000", "4 000"]) {
    await enterText("Threshold", text);
    await waitForText("#result-table", `No itemset is in at least ${text[0]},000 of 100 baskets`);
  }
  await enterText("Threshold", "1,5");
  await waitForText(
    "#answer-error",
    "Minimum count must be a whole number of at least 1, not “1,5”",
  );
});

test("offers the lowest threshold that an analyst may use", async () => {
  await openConsole("threshold=1%");
  await waitForText("#answer-error", "Your lowest threshold is 5 baskets (5%)");
  await clickButton("Use 5%");
  await waitForText("#page-summary", "of 261 itemsets");
});

test("offers the threshold that the server suggests for a result that is too large", async () => {
  const message =
    "minCount 5 exceeds the limit of 9 frequent itemsets (27 with the border); minCount 10 (minSupport 10%) would probably fit";
  const body = `${JSON.stringify({ status: "error", error: { code: "RESULT_TOO_LARGE", message } })}\n`;
  await page.route("**/v1/queries", (route) => route.fulfill({ body }), { times: 1 });
  await openConsole("threshold=5%");
  await waitForText(
    "#answer-error",
    "Too many itemsets reach this threshold. Try 10 baskets (10%)",
  );
  await clickButton("Use 10%");
  await waitForText("#page-summary", "of 6 itemsets");
});

test("accepts a product's name in every item field", async () => {
  await openConsole("threshold=10%");
  await enterText("Exclude items", "BANANAS");
  await waitForText("#page-summary", "of 4 itemsets");
  await enterText("Include items", "the vert, loose");
  await waitForText("#page-summary", "of 2 itemsets");
  await enterText("Select a row, or pick any items", "Bananas 4011");
  await waitForText("#itemset-facts", "Baskets 20");

  await getField("Rules").check();
  await enterText("If a basket has", "Thé vert, loose");
  await waitForText("#result-table tbody", /^Thé vert, loose tea ?jam 40% 100% \S+ \S+ ∞ < 0.001$/);
  await getField("If a basket has").press("Backspace");
  await enterText("Then it also has", "Thé vert, loose");
  await waitForText("#result-table tbody", /^jam ?Thé vert, loose tea 40% 53.3%( \S+){3} < 0.001$/);
});

test("completes names, and asks which of two equal names is meant", async () => {
  await openConsole("threshold=5%");
  await waitForText("#answer-status", "Exact");
  await enterText("Include items", "apples");
  await waitForText(".picker-message", "Several have the name “apples”");
  await waitForText("[role=listbox]", "Apples a Fruit · 5 baskets Apples b Fruit · 5 baskets");
  for (const key of ["ArrowDown", "ArrowDown", "Enter"]) await page.keyboard.press(key);
  await waitForText("#page-summary", "of 128 itemsets");
  assert.match(page.url(), /include=b$/);
});

test("reports an unknown name, and exports nothing until it is corrected", async () => {
  await openConsole("threshold=5%");
  await getField("Exclude items").fill("h, kumquat");
  await clickButton("CSV");
  await waitForText("#export-error", "Exclude items: Unknown product “kumquat”");
  // The catalog lacks h, but baskets have it.
  await waitForText("#page-summary", "of 133 itemsets");

  await getField("Exclude items").fill("Bananas");
  assert.equal((await downloadFile("NDJSON")).lines.length, 131);
});

test("takes a column that is pasted from a spreadsheet", async () => {
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await openConsole("threshold=10%");
  await getField("Exclude items").focus();
  await page.evaluate(() => navigator.clipboard.writeText("4011\r\nThé vert, loose\r\n\r\n"));
  await page.keyboard.press("ControlOrMeta+V");

  await waitForText("#page-summary", "of 2 itemsets");
  await clickButton("Copy link");
  await waitForText("#share", "Copied");
  assert.match(await page.evaluate(() => navigator.clipboard.readText()), /exclude=4011%2C\+tea$/);
});

test("includes and excludes categories, also from the URL", async () => {
  await openConsole("threshold=10%&excludeCategory=Fruit&excludeCategory=Drinks");
  await waitForText("#page-summary", "of 2 itemsets");
  await clickButton("Remove Drinks");
  await waitForText("#page-summary", "of 4 itemsets");
  await getField("Include categories").fill("spr");
  await page.getByRole("option", { name: "Spreads" }).click();
  await waitForText("#result-table tbody", /^jam 1 75 75% jam ?Thé vert, loose tea 2 40 40%$/);
});

test("reports a day that does not exist, typed or in a link", async () => {
  await openConsole("threshold=10%");
  await waitForText("#answer-status", "Exact");
  await getField("Last day").pressSequentially("04312024");
  await waitForText("#answer", /^Failed Last day is incomplete, or does not exist/);
  await getField("Last day").fill("2024-04-30");
  await waitForText("#answer-facts", "until 30 Apr 2024");

  await page.goto(page.url().replace("04-30", "04-31"));
  await waitForText("#answer", /^Failed Last day is incomplete, or does not exist/);
});

test("copies a link with the product that was just typed", async () => {
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await openConsole("threshold=10%");
  await getField("Include items").fill("Bananas");
  await clickButton("Copy link");
  await waitForText("#share", "Copied");
  assert.match(await page.evaluate(() => navigator.clipboard.readText()), /include=4011$/);
});

test("takes another letter case, Tab on a suggestion, and searches with commas or without accents", async () => {
  await openConsole("threshold=5%");
  await waitForText("#answer-status", "Exact");
  await enterText("Exclude items", "H");
  await waitForText("#page-summary", "of 133 itemsets");
  await getField("Exclude items").fill("banan");
  await waitForText("[role=listbox]", "Bananas");
  for (const key of ["ArrowDown", "Tab"]) await page.keyboard.press(key);
  await waitForText("#page-summary", "of 131 itemsets");

  await getField("Search").fill("jam, the");
  await waitForText("#result-table tbody", /^jam ?Thé vert, loose tea 2 40 40%$/);
});

test("suggests the best seller of equal names, although the answer has none", async (context) => {
  context.after(() => callLeader("PUT", "/v1/catalog", { items: CATALOG }));
  const items = Array.from({ length: 60 }, (_, index) => ({
    code: `s${index}`,
    name: "Strawberries",
  }));
  await callLeader("PUT", "/v1/catalog", { items: [...items, ...CATALOG] });
  await insertTemporaryBaskets(context, "north", "2024-03-04", [
    [9, ["s57"]],
    [6, ["s3"]],
  ]);
  await openConsole("threshold=50%", "administrator");

  await getField("Include items").fill("strawberries");

  await waitForText("[role=listbox]", /^Strawberries s57 9 baskets Strawberries s3 6 baskets/);
});

test("explains errors with the labels of the page", async () => {
  await openConsole("threshold=10%&minLength=3&maxLength=2");
  await waitForText("#answer-error", "Min items, 3, is above Max items, 2.");
  for (const [query, expected] of [
    [
      "thresholdType=topK&threshold=5&kind=maximal",
      "“Kind” 'maximal' requires “Minimum support” or “Minimum count”",
    ],
    ["siteGroup=maxLength", "“Site group” is 'maxLength'"],
    ["level=aisle", "“Count by” is 'aisle'"],
  ]) {
    await page.goto(new URL(`/?${query}`, page.url()).href);
    await waitForText("#answer-error", expected);
  }
});

test("goes back past a slowly typed search in one step", async () => {
  await openConsole("threshold=10%");
  await getField("Search").pressSequentially("jam", { delay: 400 });
  await waitForText("#page-summary", "of 2 itemsets");
  await page.goBack();
  await waitForText("#page-summary", "of 6 itemsets");
  assert.equal(await getField("Search").inputValue(), "");
});

for (const name of ["Rules", "With cut and scope"]) {
  test(`keeps a slow click on “${name}” that also applies a typed threshold`, async () => {
    await openExactAnswer("threshold=10%");
    // The hint for this threshold moves everything below it.
    await getField("Threshold").fill("1");

    await getField(name).click({ delay: 500 });

    assert.ok(await getField(name).isChecked());
    await waitForText("#answer-facts", "Minimum count 100");
    await page.goBack();
    assert.equal(await getField("Threshold").inputValue(), "1");
    assert.equal(await getField(name).isChecked(), false);
  });
}

test("takes an item that is still being typed as the item of Substitutes", async () => {
  await openExactAnswer("threshold=10%", "administrator");
  await getField("Include items").fill("Bananas");

  await getField("Substitutes").click();

  await waitForText("#answer-facts", "With 4011 20");
});
