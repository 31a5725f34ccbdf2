/** Lists, ambiguous names and the order of suggestions. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  downloadFile,
  enterText,
  getField,
  openExactAnswer,
  page,
  pasteText,
  waitForText,
} from "./browser.js";
import { extendCatalog, insertTemporaryBaskets, retryOperation } from "./cluster.js";

for (const [method, enterList, text, category] of /** @type {const} */ ([
  ["pasted", pasteText, "Fruit\nDrinks\n", "Fruit, Drinks"],
  ["typed", enterText, "Fruit, Drinks", "Fruit Drinks"],
])) {
  test(`does not take a ${method} list for the one name that it spells`, async (context) => {
    await extendCatalog(context, [{ code: "juice", category }]);
    await openExactAnswer("threshold=10%");
    await enterList("Exclude categories", text);
    await waitForText("#page-summary", "of 2 itemsets");
  });
}

for (const text of ["4011", "jam, 4011"]) {
  test(`asks which product is meant if a name in “${text}” is another's code`, async (context) => {
    await extendCatalog(context, [{ code: "cologne", name: "4011" }]);
    await openExactAnswer("threshold=10%");
    await enterText("Include items", text);
    await waitForText(".picker-message", "Several have the name “4011”");
    await waitForText("[role=listbox]", /Bananas 4011.*4011 cologne/);
  });
}

test("ignores an unknown name in a hidden field", async () => {
  await openExactAnswer("threshold=10%&view=rules");
  await enterText("If a basket has", "kumquat");
  await waitForText(".picker-message", "Unknown product");
  await getField("Itemsets").check();
  assert.equal((await downloadFile("NDJSON")).lines.length, 6);
});

test("offers only the categories that the counted level has", async (context) => {
  await extendCatalog(context, [{ code: "fig", category: "Dried fruit" }]);
  await openExactAnswer("threshold=10%&level=department");
  await getField("Exclude categories").fill("fr");
  await waitForText("[role=listbox]", /^Fruit( \d+ baskets)?$/);
  await page.getByRole("option", { name: "Fruit" }).click();
  await waitForText("#result-table tbody", /^Grocery 1 75 75%$/);
});

test("takes a column of 40 long Cyrillic names", async (context) => {
  const items = Array.from({ length: 40 }, (_, index) => ({
    code: `код ${"я".repeat(60)} ${index}`,
    name: `Молоко ${"ж".repeat(60)} ${index}`,
  }));
  await extendCatalog(context, items);
  await openExactAnswer("threshold=10%");

  await pasteText("Exclude items", items.map(({ name }) => name).join("\n"));

  const chips = page.getByRole("button", { name: /^Remove Молоко/ });
  await retryOperation(async () => assert.equal(await chips.count(), 40));
  await page.reload();
  await retryOperation(async () => assert.equal(await chips.count(), 40));
});

for (const matchCount of [30, 300]) {
  test(`suggests the best sellers of ${matchCount} matches first`, async (context) => {
    const items = Array.from({ length: matchCount }, (_, index) => ({
      code: `m${index}`,
      name: `Melon ${index}`,
    }));
    await extendCatalog(context, items);
    const code = matchCount > 99 ? "m99" : "m9";
    await insertTemporaryBaskets(context, "north", "2024-03-04", [[9, [code]]]);
    await openExactAnswer("threshold=50%");
    await getField("Include items").fill("melon");
    await waitForText("[role=listbox]", new RegExp(`^Melon \\d+ ${code} 9 baskets`));
  });
}

test("suggests the best-selling categories first", async () => {
  await openExactAnswer("threshold=10%");
  await getField("Include categories").fill("r");
  await waitForText("[role=listbox]", /^Spreads.*Drinks.*Fruit/);
});
