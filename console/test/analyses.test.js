/** Baselines, substitutes, p-values and masked counts. */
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
import { callLeader, insertTemporaryBaskets } from "./cluster.js";

test("moves the baseline with the scope, until it is edited", async (context) => {
  await callLeader("PUT", "/v1/site-groups/Coast", { sites: ["south"] });
  context.after(() => callLeader("DELETE", "/v1/site-groups/Coast"));
  await insertTemporaryBaskets(context, "south", "2024-03-09", [[8, ["tea"]]]);
  await openConsole("threshold=70%&fromDate=2024-03-11&toDate=2024-03-17", "administrator");
  await getField("Compare").check();
  await waitForText("#answer-facts", /Baseline All sites, 4 ?– ?10 Mar.*Baskets 50 vs 58/);

  await getField("Last day").fill("2024-03-13");
  await waitForText("#answer-facts", /Baseline All sites, 8 ?– ?10 Mar.*Baskets 50 vs 8/);
  await page.reload();
  await selectOption("siteGroup", "Coast");
  await waitForText("#answer-facts", /Scope Coast.*Baseline Coast, 8 ?– ?10 Mar/);

  await selectOption("base.siteGroup", "");
  await getField("Last day").fill("2024-03-17");
  await waitForText("#answer-facts", /11 ?– ?17 Mar 2024 Baseline All sites, 8 ?– ?10 Mar/);
  await clickButton("Use the previous period");
  await waitForText("#answer-facts", /Baseline Coast, 4 ?– ?10 Mar/);
});

for (const role of ["analyst", "administrator"]) {
  test(`tells an ${role} that the baseline has no baskets`, async () => {
    await openConsole("threshold=20%&fromDate=2024-03-04&toDate=2024-03-10", role);
    await getField("Compare").check();
    await waitForText("#answer-error", "The baseline has no baskets");
    assert.equal(await page.locator("#result-table tr").count(), 0);
  });
}

test("finds a substitute that is never bought with the item", async () => {
  await openConsole("threshold=10%", "administrator");
  await getField("Substitutes").check();
  await waitForText("#answer", /^Pick an item/);
  await enterText("Instead of", "Bananas");

  await waitForText("#answer-facts", "Other items 3 Baskets 100 With 4011 20");
  await waitForText(
    "#result-table tbody",
    /^jam 75 0 15.0 0.00 < 0.001 Thé vert, loose tea 40 0 8.0 0.00 < 0.001 .* 20 20 4.0 5.00 1.00$/,
  );
  await enterText("Max p-value", "1%");
  await waitForText("#page-summary", "of 2 items");
  await enterText("Include categories", "Drinks");
  await waitForText("#page-summary", /of 1 item$/);
  await page.locator("#result-table tbody tr").click();
  await waitForText("#itemset-facts", "Baskets 0");
  const { name, lines } = await downloadFile("NDJSON");
  assert.equal(name, "substitutes-4011-exact.ndjson");
  assert.deepEqual(
    lines.map((line) => JSON.parse(line).count),
    [0],
  );
});

test("masks small counts in substitutes, comparisons and their exports", async () => {
  await openConsole("threshold=10%&view=substitutes&item=4011");
  await waitForText("#result-table tbody", /^jam 75 0 – 4 15.0 0.00 – 0.267 < 0.001/);
  await waitForText("#answer-warning", "Small counts are hidden from analysts");
  const substitute = JSON.parse((await downloadFile("NDJSON")).lines[0]);
  assert.deepEqual([substitute.count, substitute.countUpperBound], [undefined, 4]);

  await enterText("Sites", "north");
  await getField("Compare").check();
  await enterText("Baseline sites", "south");
  await waitForText("#result-table", "Bananas 4011 1 0 – 4 20 0% – 8% 40% 5.00 – ∞");
  const rows = (await downloadFile("NDJSON")).lines.map((line) => JSON.parse(line));
  const counts = rows.flatMap((row) => [row.countUpperBound, row.baseCountUpperBound]);
  assert.equal(Math.min(...counts), 4);
});

test("filters rules by their p-value", async () => {
  await openConsole("threshold=10%&view=rules");
  await waitForText("#page-summary", "of 4 rules");
  await enterText("Max p-value", "1e-10");
  await waitForText("#page-summary", "of 2 rules");
  await waitForText("#result-table tbody", /Bananas.* < 0.001$/);
});

test("counts again when a row is selected again, or the answer changes", async (context) => {
  await openConsole("threshold=10%");
  await waitForText("#answer-status", "Exact");
  const row = page.locator("#result-table[aria-busy=false] tbody tr").first();
  await row.click();
  await waitForText("#itemset-facts", "Baskets 75");

  await insertTemporaryBaskets(context, "north", "2024-03-04", [[20, ["jam"]]]);
  await row.click();
  await waitForText("#itemset-facts", "Baskets 95");
  await waitForText("#itemset-chart", /north.*south/);
  await clickButton("Baskets", "#itemset-table");
  await waitForText("#itemset-chart", /south.*north/);

  await insertTemporaryBaskets(context, "north", "2024-03-04", [[10, ["jam"]]]);
  await enterText("Threshold", "20%");
  await waitForText("#itemset-facts", "Baskets 105");
});

test("shows the stage and the progress of a running query", async () => {
  const progress = { stage: "waitingForSites", completedSiteCount: 412, siteCount: 600 };
  const body = `${JSON.stringify({ status: "heartbeat", progress })}\n`;
  await page.route("**/v1/queries", (route) => route.fulfill({ body }));
  await openConsole("threshold=10%");
  await waitForText("#answer-progress", /^Waiting for sites: 412 of 600 sites \(\d+ s\)$/);

  await page.unroute("**/v1/queries");
  await waitForText("#answer-status", "Exact");
  assert.ok(await page.locator("#answer-progress").isHidden());
});

test("recommends each item outside a basket once", async () => {
  await openConsole("threshold=5%&view=rules&basket=a,b,c,d,e,f,tea");
  await waitForText("#answer-status", "Exact");
  await waitForText("#page-summary", "of 3 rules");
  const consequents = await page.locator("#result-table tbody td:nth-child(2)").allInnerTexts();
  assert.deepEqual(consequents.sort(), ["g", "h", "jam"]);
});
