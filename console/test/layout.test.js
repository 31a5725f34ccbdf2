/** Small windows, the keyboard and contrast. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, getField, openConsole, page, waitForText } from "./browser.js";
import { retryOperation } from "./cluster.js";

/** @param {string} selector */
function waitUntilInViewport(selector) {
  return retryOperation(async () => {
    const box = await page.locator(selector).boundingBox();
    const height = page.viewportSize()?.height ?? 0;
    assert.ok(box && box.y >= 0 && box.y + box.height <= height, `${selector} is at ${box?.y}`);
  });
}

test("shows rules without scrolling, and a selected rule's counts in a narrow window", async () => {
  await page.setViewportSize({ width: 1280, height: 800 });
  await openConsole("threshold=5%&view=rules");
  await waitForText("#answer-status", "Exact");
  await waitUntilInViewport("#result-table[aria-busy=false] tbody tr:nth-child(5)");

  await page.setViewportSize({ width: 360, height: 740 });
  await page.locator("#result-table tbody tr").first().click();
  await waitUntilInViewport("#itemset-facts");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

test("removes items with the keyboard, and keeps the focus when its element goes", async () => {
  await openConsole("threshold=5%&exclude=tea,jam");
  await waitForText("#page-summary", "of 258 itemsets");
  await getField("Exclude items").focus();
  for (const key of ["Shift+Tab", "ArrowLeft", "Enter"]) await page.keyboard.press(key);
  await waitForText("#page-summary", "of 259 itemsets");
  assert.equal(await page.locator(":focus").getAttribute("aria-label"), "Remove jam");
  await page.keyboard.press("Enter");
  await waitForText("#page-summary", "of 261 itemsets");
  assert.equal(await page.locator(":focus").getAttribute("id"), "exclude-picker");

  await page.goto(`${page.url()}&page=5`);
  await waitForText("#answer-status", "Exact");
  await clickButton("Next");
  await waitForText("#page-summary", "251–261");
  assert.equal(await page.locator(":focus").getAttribute("id"), "previous-page");
});

for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
  test(`gives every badge a contrast of 4.5 in the ${colorScheme} scheme`, async () => {
    await page.emulateMedia({ colorScheme });
    await openConsole("threshold=10%");
    await waitForText("#answer-status", "Exact");
    const contrasts = await page.locator("#answer-status").evaluate((badge) => {
      const canvas = /** @type {OffscreenCanvasRenderingContext2D} */ (
        new OffscreenCanvas(1, 1).getContext("2d")
      );
      /** @param {string} color */
      const computeLuminance = (color) => {
        canvas.fillStyle = color;
        canvas.fillRect(0, 0, 1, 1);
        const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map(
          (value) => ((value / 255 + 0.055) / 1.055) ** 2.4,
        );
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
      };
      return ["running", "approximate", "exact", "failed"].map((status) => {
        badge.setAttribute("class", `badge ${status}`);
        const { color, backgroundColor, animationName } = getComputedStyle(badge);
        const ratio = computeLuminance(color) / computeLuminance(backgroundColor);
        return animationName === "none" ? Math.max(ratio, 1 / ratio) : 0;
      });
    });
    assert.ok(Math.min(...contrasts) >= 4.5, `the contrasts are ${contrasts}`);
  });
}

test("shows both bounds of every range in a comparison", async () => {
  await page.setViewportSize({ width: 1280, height: 800 });
  await page.route("**/v1/results/*", async (route) => {
    const response = await route.fetch();
    const { items, names } = JSON.parse((await response.text()).split("\n")[0]);
    const bounds = {
      baseCount: [1200, 98_765],
      count: [1200, 98_765],
      baseSupport: [0.00125, 0.985],
      support: [0.00125, 0.985],
      ratio: [0.0125, 985.5],
      change: [-0.98, 0.985],
      pValue: [1e-12, 0.985],
    };
    const columns = Object.entries(bounds).flatMap(([name, [lower, upper]]) => [
      [`${name}LowerBound`, lower],
      [`${name}UpperBound`, upper],
    ]);
    await route.fulfill({ response, json: { items, names, ...Object.fromEntries(columns) } });
  });
  await openConsole("threshold=20%&compare=true&fromDate=2024-03-11&base.toDate=2024-03-10");
  await waitForText("#result-table", "-98 pts – +98.5 pts");

  const { scrollWidth, clientWidth } = await page
    .locator("#result-table")
    .evaluate(({ scrollWidth, clientWidth }) => ({ scrollWidth, clientWidth }));
  assert.equal(scrollWidth, clientWidth);
});
