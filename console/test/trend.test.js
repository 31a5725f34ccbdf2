/** The trend of a rule, and its ranking of sites. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, enterText, openConsole, page, waitForText } from "./browser.js";

test("draws a selected rule by week, and ranks the sites by its confidence", async () => {
  await openConsole("threshold=20%&view=rules&antecedent=jam&minConfidence=10%", "administrator");
  await page.locator("#result-table tbody tr").first().click();
  await enterText("Trend by", "week");
  await waitForText(
    "#trend-table tbody",
    /^2024-03-04 30 100% 1\.67 < 0\.001 2024-03-11 10 22\.2% 1\.11 < 0\.001$/,
  );
  await waitForText("#trend-chart", "Confidence by week");
  const heights = await page
    .locator("#trend-chart rect")
    .evaluateAll((bars) => bars.map((bar) => Number(bar.getAttribute("height"))));
  assert.ok(
    heights.length === 2 && Math.abs(heights[1] / heights[0] - 10 / 45) < 1e-9,
    `${heights}`,
  );

  await enterText("Trend by", "site");
  await waitForText("#trend-table tbody", /^north 30 100% .* south 10 /);
  await waitForText("#trend-chart", "Confidence, 2 sites");
  await clickButton("Confidence", "#trend-table");
  await waitForText("#trend-table tbody", /^south 10 .* north 30 /);
});

test("masks an analyst's small counts, and explains an unknown grouping", async () => {
  await openConsole("threshold=20%&trend.antecedent=tea&trend.consequent=4011&trend.by=day");
  await waitForText("#trend-table tbody", /^2024-03-04 0\s– 4 .* 2024-03-11 0\s– 4 /);
  await waitForText("#trend-warning", "Ranges hide small counts");
  await enterText("Trend by", "month");
  await waitForText("#trend-error", "“Trend by” is 'month'");
});
