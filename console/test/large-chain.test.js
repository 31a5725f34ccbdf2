/** 600 sites, whose status and counts are mocked, and a catalog of 100,000 items. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, getField, openConsole, page, waitForText } from "./browser.js";
import { callLeader, CATALOG } from "./cluster.js";

const SITES = Array.from(
  { length: 600 },
  (_, index) => `${index < 500 ? "northern" : "southern"}-store-${index}`,
);

/** @param {(index: number) => number} getValue */
function mapSites(getValue) {
  return Object.fromEntries(SITES.map((site, index) => [site, getValue(index)]));
}

async function mockSites() {
  const sites = SITES.map((site, index) => ({
    site,
    health: index % 100 === 0 ? "unreachable" : "healthy",
    basketCount: 1000,
    blockingReason: "",
    copies: [
      {
        node: `node-${index}`,
        problem: index === 1 ? "cannot replicate: io.netty.channel.ConnectTimeoutException" : "",
      },
    ],
  }));
  await page.route("**/v1/status", (route) =>
    route.fulfill({ json: { coordinator: "mock", sites } }),
  );
  const json = {
    basketCount: 1_000_000,
    siteBasketCounts: mapSites((index) => index * index),
    itemsets: [{ count: 179_700, siteCounts: mapSites((index) => index) }],
  };
  await page.route("**/v1/counts", (route) => route.fulfill({ json }));
}

test("lists and sorts the counts and the health of 600 sites", async () => {
  await mockSites();
  await openConsole("threshold=10%&itemset=jam");

  await waitForText("#health-summary", "593 healthy 1 degraded 0 slow 6 unreachable");
  await waitForText(
    "#health-details",
    /Cannot be reached northern-store-1 Answers queries. Needs attention: node-1$/,
  );
  await waitForText("#itemset-table tbody", /^southern-store-599 599 .* northern-store-0 0 0 0%$/);
  assert.equal(await page.locator("#itemset-table tbody tr").count(), 600);
  await clickButton("Support", "#itemset-table");
  await waitForText("#itemset-table tbody", /^northern-store-1 1 1 100% northern-store-2 2 4 50%/);
});

test("picks 500 sites at once, and keeps them in a link", async () => {
  await mockSites();
  await openConsole("threshold=10%");
  await getField("Sites").fill("north");
  await page.getByRole("option", { name: "All 500 matches" }).click();
  await waitForText("#answer-status", "Failed");

  const [request] = await Promise.all([page.waitForRequest("**/v1/queries"), page.reload()]);

  assert.deepEqual(request.postDataJSON().scope.sites, SITES.slice(0, 500));
});

test("completes a name among 100,000 products", async (context) => {
  context.after(() => callLeader("PUT", "/v1/catalog", { items: CATALOG }));
  const items = Array.from({ length: 100_000 }, (_, index) => ({
    code: `p${index}`,
    name: `Dried banana ${index}`,
  }));
  await callLeader("PUT", "/v1/catalog", { items: [...items, ...CATALOG] });
  await openConsole("threshold=10%");

  await getField("Include items").fill("banan");
  await waitForText("[role=listbox]", /^Bananas 4011 Fruit .* 99,951 more/);
  await page.getByRole("option", { name: "Bananas" }).click();
  await waitForText("#page-summary", "of 2 itemsets");
});
