/** Weekdays, hours and tags in a scope. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { downloadFile, enterText, getField, openConsole, waitForText } from "./browser.js";
import { insertTemporaryBaskets } from "./cluster.js";

/** Adds 45 baskets on a Saturday to the 100 untagged ones of two Mondays. @param {import("node:test").TestContext} context */
function insertTaggedBaskets(context) {
  return insertTemporaryBaskets(context, "north", "2024-03-09", [
    [20, { items: ["tea", "jam"], tags: { segment: "loyal", hour: "7" } }],
    [10, { items: ["tea"], tags: { segment: "new, online", hour: "8" } }],
    [15, { items: ["jam"], tags: { segment: "loyal", hour: "19" } }],
  ]);
}

test("restricts the answer and its export to weekdays, hours and tags", async (context) => {
  await insertTaggedBaskets(context);
  await openConsole("threshold=50%");
  await enterText("Weekdays", "sat, sun");
  await waitForText(
    "#answer-facts",
    "Scope All sites, all dates, sat and sun Itemsets 2 Baskets 45",
  );
  await enterText("Weekdays", "");
  await enterText("Hours", "6-8");
  await waitForText("#answer-facts", "hours 6-8 Itemsets 3 Baskets 30 Without the tags 100");
  await enterText("Tags", 'segment="new, online"');
  await waitForText("#answer-facts", "Itemsets 1 Baskets 10 Without the tags 100");

  await getField("With cut and scope").check();
  const { metadata } = JSON.parse((await downloadFile("NDJSON")).lines[0]);
  assert.deepEqual(metadata.scope.tags, { hour: ["6", "7", "8"], segment: ["new, online"] });
});

test("compares a tag with all baskets, and two ranges of hours", async (context) => {
  await insertTaggedBaskets(context);
  await openConsole("threshold=50%&hours=7-8");
  await getField("Compare").check();
  await waitForText("#answer-facts", "Baskets 30 vs 145");
  await enterText("Baseline hours", "17-21");
  await waitForText("#answer-facts", "Baskets 30 vs 15");
});

test("explains a malformed or unknown condition, and an analyst's refusal", async (context) => {
  await insertTaggedBaskets(context);
  await openConsole("threshold=20%&hours=7-24");
  await waitForText("#answer", "“7-24” is not an hour from 0 to 23");
  await enterText("Hours", "");
  await enterText("Weekdays", "samstag");
  await waitForText("#answer", "“Weekdays” has 'samstag'");
  await enterText("Weekdays", "");
  await enterText("Tags", "segment=loyl");
  await waitForText("#answer", "no date with 5 baskets whose tag 'segment' is 'loyl'");
  await enterText("Tags", "segment=loyal");
  await enterText("Sites", "north");
  await waitForText("#answer", "cannot combine tags with sites");
});

test("counts an item group as one item", async () => {
  await openConsole("threshold=20%", "administrator");
  await enterText("Item groups", "pantry=department:Grocery");
  await waitForText("#answer-facts", "department Grocery as pantry Itemsets 4");
  await enterText("Include items", "pantry");
  await waitForText("#result-table tbody", /^pantry 1 75 /);
});

test("gives an analyst the support of an itemset although the sites' baskets are hidden", async (context) => {
  const tags = { lane: "express" };
  for (const [site, teaCount] of /** @type {const} */ ([
    ["north", 10],
    ["south", 20],
  ])) {
    await insertTemporaryBaskets(context, site, "2024-03-20", [
      [teaCount, { items: ["tea"], tags }],
      [30, { items: ["jam"], tags }],
    ]);
  }
  await openConsole("threshold=10%&itemset=tea&tags=lane=express");
  await waitForText("#itemset-facts", "Baskets 30 Support 33.3%");
  await waitForText("#itemset-table tbody", /^north 0\s– \d+ 0\s– 90 /);
  await waitForText("#itemset-warning", "Ranges hide");
});
