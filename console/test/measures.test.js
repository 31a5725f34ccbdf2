/** Values and the adjusted lift. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  getField,
  openExactAnswer,
  page,
  saveView,
  waitForText,
} from "./browser.js";
import { insertTemporaryBaskets, pauseProcesses } from "./cluster.js";

test("adds, sorts, exports and saves values", async (context) => {
  await insertTemporaryBaskets(context, "north", "2024-03-09", [
    [10, { items: ["tea", "jam", "cake"], values: [120.5, 0.1, 3] }],
  ]);
  await openExactAnswer("threshold=30%", "administrator");
  await getField("Values").check();
  await waitForText("#result-table tbody", /^jam 1 85 77\.3% 1\.00 1,236\.00 /);
  await waitForText("#measure-note", "100 baskets without amounts");
  await clickButton("Value", "#result-table");
  await waitForText(
    "#result-table tbody",
    /^jam.* 2 50 45\.5% 1,206\.00 1,236\.00 .* 1,205\.00 .* 1\.00 /,
  );
  const { lines } = await downloadFile("NDJSON");
  assert.deepEqual(
    lines.map((line) => JSON.parse(line).value),
    [1206, 1205, 1],
  );

  await saveView(context, "earnings");
  await page.goto(new URL("/?saved=earnings", page.url()).href);
  await waitForText("#saved-description", "earnings");
  await waitForText("#result-table tbody", /^jam.* 2 50 45\.5% 1,206\.00 1,236\.00 /);
});

test("gives an analyst the adjusted lift, and explains the refusal of values", async () => {
  await openExactAnswer("threshold=30%&view=rules&antecedent=tea");
  await page.getByRole("checkbox", { name: "Adjusted lift" }).check();
  // Of the 60 baskets with two items, 40 have both; no item is independent of that size.
  await waitForText("#result-table thead", "Lift Adjusted lift");
  await waitForText("#result-table tbody", / 40% 100% 1\.33 1\.\d\d /);
  await getField("Values").check();
  await waitForText("#result-error", "use a token of the role trusted");
});

test("marks values that lack a site, and starts again at page 1 when they change", async (context) => {
  await openExactAnswer("threshold=5%&allowLag=none", "administrator");
  const resumeSite = pauseProcesses(context, "south");
  await waitForText("#health-details", "south Cannot be reached");
  await getField("Values").check();
  await waitForText("#answer", /^Approximate.*marked ≈ lack 1 site: south/);
  await clickButton("Value", "#result-table");
  await clickButton("Next");
  await waitForText("#page-summary", "51–100");

  resumeSite();

  await waitForText("#answer-status", "Exact");
  await waitForText("#result-warning", "counted again, so the table starts again at page 1");
  await waitForText("#page-summary", /^1–50/);
  await waitForText("#result-table tbody", /^[^≈]+$/);
});

test("fits the rules with values and the adjusted lift at 1280 px, and cuts no number below", async (context) => {
  await insertTemporaryBaskets(context, "north", "2024-03-10", [
    [40, { items: ["tea", "sparkling-mineral-water"], values: [1200.5, 3400.25] }],
  ]);
  await page.setViewportSize({ width: 1280, height: 800 });
  await openExactAnswer("threshold=5%&view=rules", "administrator");
  await page.getByRole("checkbox", { name: "Adjusted lift" }).check();
  await waitForText("#result-table thead", "Lift Adjusted lift");
  await getField("Values").check();
  await waitForText("#result-table thead", "Value");
  await page.locator("#result-table[aria-busy=false] tbody tr").first().click();
  await page.locator("#itemset-facts").waitFor();
  const hiddenWidth = await page.locator("#result-table table").evaluate((table) => {
    const viewport = table.closest(".scroll") ?? table;
    return viewport.scrollWidth - viewport.clientWidth;
  });
  assert.equal(hiddenWidth, 0);

  for (const width of [500, 530, 560]) {
    await page.setViewportSize({ width, height: 800 });
    await page.locator("#result-table thead").scrollIntoViewIfNeeded();
    await page.waitForFunction(() => {
      const viewport = /** @type {Element} */ (document.querySelector("#result-table"));
      const edge = viewport.getBoundingClientRect().left + viewport.clientWidth;
      return (
        viewport.scrollWidth > viewport.clientWidth &&
        [...viewport.querySelectorAll("td.number:not(.clipped)")]
          .map((cell) => cell.getBoundingClientRect())
          .every(({ left, right }) => left >= edge || right <= edge + 4)
      );
    });
  }
});
