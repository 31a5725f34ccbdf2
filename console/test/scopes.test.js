/** Scopes, site groups, comparisons and saved results. */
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
import { readToken } from "./cluster.js";

test("restricts the answer, its counts and its export to sites", async () => {
  await openConsole("threshold=20%&itemset=jam");
  await enterText("Sites", "North");
  await waitForText("#answer-facts", "Scope north, all dates Itemsets 6 Baskets 50");
  await waitForText("#itemset-table tbody", /^north 30 50 60%$/);

  await getField("With cut and scope").check();
  const { metadata } = JSON.parse((await downloadFile("NDJSON")).lines[0]);
  assert.deepEqual(metadata.scope, { sites: ["north"] });
  assert.deepEqual(Object.keys(metadata.cut), ["north"]);
});

test("refuses the unknown site group of a link", async () => {
  await openConsole("threshold=20%&siteGroup=nowhere");
  await waitForText("#answer", /^Failed.*nowhere/);
});

test("creates, edits and deletes a site group with an administrator's token", async () => {
  await openConsole("threshold=20%");
  await clickButton("Site groups");
  await getField("Group name").fill("Coast 1");
  await getField("Sites of the group").fill("south");
  await clickButton("Save group");
  await waitForText("#group-error", "needs a valid administrator token");
  await enterText("Administrator token", readToken("administrator"));
  await waitForText("#group-list", "Coast 1 south");
  await clickButton("Close");
  await selectOption("siteGroup", "Coast 1");
  await waitForText("#answer-facts", "Scope Coast 1, all dates Itemsets 3 Baskets 50");

  await clickButton("Site groups");
  await clickButton("Coast 1");
  await enterText("Sites of the group", "north");
  await enterText("Administrator token", readToken("administrator"));
  await waitForText("#answer-facts", "Baskets 100");
  await clickButton("Coast 1");
  await enterText("Group name", "Coast 2");
  await waitForText("#group-list tbody", /^Coast 2 north, south Delete$/);
  await waitForText("#answer-facts", "Scope Coast 2");

  await enterText("Sites of the group", "west");
  await waitForText("#site-groups", "Unknown site “west”");
  await clickButton("Close");
  await clickButton("Site groups");
  assert.equal(await getField("Sites of the group").inputValue(), "");
  assert.equal(await page.locator("#site-groups [role=alert]:visible").count(), 0);
  await clickButton("Delete Coast 2");
  await waitForText("#group-error", "needs a valid administrator token");
  await getField("Administrator token").fill(readToken("administrator"));
  await clickButton("Delete Coast 2");
  await waitForText("#group-list", "There is no site group");
});

test("finds the rules between categories", async () => {
  await openConsole("threshold=10%&view=rules&include=4011");
  await selectOption("level", "category");
  await enterText("If a basket has", "drinks");
  await waitForText("#result-table tbody", /^Drinks ?Spreads 40% 100% 1.33 0.100 ∞ < 0.001$/);
  await page.locator("#result-table tbody tr").click();
  await waitForText("#itemset-table tbody", "north 30 50 60% south 10 50 20%");
});

test("compares a week with the previous one", async () => {
  await openConsole("threshold=20%", "administrator");
  await getField("First day").fill("2024-03-11");
  await getField("Last day").fill("2024-03-17");
  await waitForText("#answer-facts", "Itemsets 3 Baskets 50");
  await getField("Compare").check();

  await waitForText("#answer-facts", /Baseline All sites, 4 ?– ?10 Mar 2024.*Baskets 50 vs 50/);
  await clickButton("Change");
  await waitForText("#result-table tbody tr:first-child", "jam 1 30 45 60% 90% 1.50 +30 pts");
  await waitForText("#result-table", "Bananas 4011 1 20 0 40% 0% 0.00 -40 pts");
  const { name, lines } = await downloadFile("NDJSON");
  assert.equal(name, "comparison-2024-03-11-2024-03-17-exact.ndjson");
  assert.deepEqual([lines.length, JSON.parse(lines[0]).items], [6, ["jam"]]);
});

for (const [kind, query, expectedRow] of [
  ["an answer", "", "Drinks ?Spreads 2 30 60%"],
  ["a comparison", "&compare=true", "Drinks ?Spreads 2 40 30 40% 60% 1.50 \\+20 pts 0.0245"],
]) {
  test(`saves, opens, exports and deletes ${kind}`, async () => {
    await openConsole(`threshold=20%&sites=north&level=category&minLength=2${query}`);
    await clickButton("Saved results");
    await enterText("Save the current answer as", "week 10");
    await waitForText(
      "#saved-list",
      /week 10 north, all dates, by category.*minimum support 20%; min items 2/,
    );

    await page.goto(new URL("/?threshold=90%25", page.url()).href);
    await clickButton("Saved results");
    await clickButton("week 10");
    await page.reload();
    await waitForText("#result-table tbody", new RegExp(`^${expectedRow}$`));
    assert.equal((await downloadFile("NDJSON")).lines.length, 1);

    await clickButton("Saved results");
    await clickButton("Delete week 10");
    await waitForText("#result-table", "No itemset is in at least 90 of 100 baskets");
  });
}
