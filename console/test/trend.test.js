/** The trend of a rule, and its ranking of sites. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  enterText,
  openConsole,
  openExactAnswer,
  page,
  saveView,
  waitForText,
} from "./browser.js";
import { insertTemporaryBaskets, pauseProcesses } from "./cluster.js";

const TEA_WITH_JAM = "trend.antecedent=jam&trend.consequent=tea";

/** Returns the percentage that each bar and dashed line stands for, as the axis shows it. @param {string} selector */
function readChart(selector) {
  return page.locator(`${selector} svg`).evaluate((svg) => {
    const labels = [...svg.querySelectorAll("text")].filter((text) =>
      /^[\d.]+%$/.test(text.textContent ?? ""),
    );
    const isVertical = labels.length > 2;
    /** @type {(element: Element, name: string) => number} */
    const read = (element, name) => Number(element.getAttribute(name));
    const [first, last] = [labels[0], labels[labels.length - 1]];
    const axis = isVertical ? "y" : "x";
    const length = Math.abs(read(last, axis) - read(first, axis));
    const scale = parseFloat(last.textContent ?? "") / length;
    const origin = isVertical ? read(first, "y") - 4 : read(first, "x");
    return {
      bars: [...svg.querySelectorAll("rect")].map(
        (bar) => scale * read(bar, isVertical ? "height" : "width"),
      ),
      lines: [...svg.querySelectorAll("line.mean")].map(
        (line) => scale * Math.abs(read(line, `${axis}1`) - origin),
      ),
    };
  });
}

/** @param {number[]} bounds @param {number} expected */
function assertContains(bounds, expected) {
  assert.ok(
    Math.min(...bounds) <= expected + 0.1 && expected - 0.1 <= Math.max(...bounds),
    `${bounds} lacks ${expected}`,
  );
}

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

test("draws ranges that contain the truth while a site is absent", async (context) => {
  await insertTemporaryBaskets(context, "south", "2024-03-10", [[1, ["cake"]]]);
  await openExactAnswer("threshold=20%&allowLag=none", "administrator");
  pauseProcesses(context, "north");
  await page.goto(
    new URL(
      `/?threshold=0.2&fromDate=2024-01-20&itemset=tea&${TEA_WITH_JAM}&trend.by=week`,
      page.url(),
    ).href,
  );
  await waitForText("#trend-warning", /north.*Any group that is not listed is unknown/);
  // The first week has north's 30 baskets with jam, all with tea. South has 10 of 45.
  const weeks = await readChart("#trend-chart");
  assertContains(weeks.bars.slice(0, 2), 100);
  assertContains(weeks.lines, (100 * 40) / 75);

  await enterText("Trend by", "site");
  await waitForText("#trend-chart", "Confidence, 2 sites");
  const sites = await readChart("#trend-chart");
  assertContains(sites.bars.slice(1), 100);
  assertContains(sites.lines, (100 * 40) / 75);

  await waitForText("#itemset-warning", "north");
  const supports = await readChart("#itemset-chart");
  assertContains(supports.bars.slice(1), 60);
  assertContains(supports.lines, (100 * 40) / 101);
});

test("says that a saved result's trend has the current counts", async (context) => {
  await openExactAnswer("threshold=20%&view=rules");
  await saveView(context, "before");
  await insertTemporaryBaskets(context, "north", "2024-03-04", [[7, ["tea", "jam"]]]);
  await page.goto(
    new URL(`/?saved=before&itemset=jam&${TEA_WITH_JAM}&trend.by=week`, page.url()).href,
  );
  await waitForText("#trend-table tbody", /^2024-03-04 37 /);
  await waitForText("#trend-warning", "These are the current counts");
  await waitForText("#itemset-warning", "These are the current counts");
});

test("explains a trend without an antecedent or without baskets", async () => {
  await openConsole(
    "threshold=20%&trend.antecedent=unsold&trend.consequent=tea&trend.by=week",
    "administrator",
  );
  await waitForText("#trend-warning", "No basket has the antecedent");
  await waitForText("#trend-table tbody", /^2024-03-04 0 n\/a n\/a /);
  await page.goto(
    new URL(`/?threshold=0.2&fromDate=2030-01-01&${TEA_WITH_JAM}&trend.by=week`, page.url()).href,
  );
  await waitForText("#trend-table", "There are no baskets");
});
