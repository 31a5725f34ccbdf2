/** The summary, the rows, the link and the export describe one answer. */
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  enterText,
  expireResult,
  getField,
  holdRequests,
  openConsole,
  openExactAnswer,
  page,
  saveView,
  selectOption,
  waitForText,
} from "./browser.js";
import {
  callLeader,
  CATALOG,
  createTemporaryGroup,
  extendCatalog,
  insertBaskets,
  insertTemporaryBaskets,
} from "./cluster.js";

const advanceCut = () => insertBaskets("north", "2024-03-04", [], randomUUID());

test("applies a slider that is dragged away and back", async () => {
  await openExactAnswer("threshold=12%");
  const box = await page.getByRole("slider").boundingBox();
  assert.ok(box);
  const [right, y] = [box.x + box.width - 4, box.y + box.height / 2];

  await page.mouse.move(right, y);
  await page.mouse.down();
  for (const x of [right - 20, right]) await page.mouse.move(x, y, { steps: 3 });
  await page.mouse.up();

  assert.equal(await getField("Threshold").inputValue(), "10%");
  await waitForText("#answer-facts", "Minimum count 10");
});

test("reads a saved result again when it is selected again", async (context) => {
  context.after(() => callLeader("DELETE", "/v1/saved-results/shared"));
  await openConsole("saved=shared");
  await waitForText("#answer-error", "There is no saved result");
  for (const [minCount, rowCount] of [
    [10, 6],
    [30, 3],
  ]) {
    const { resultId } = await callLeader("POST", "/v1/queries", { minCount, exactOnly: true });
    await callLeader("PUT", "/v1/saved-results/shared", { resultId, replace: true });
    await clickButton("Saved results");
    await clickButton("shared");
    await waitForText("#page-summary", `of ${rowCount} itemsets`);
  }
});

test("orders itemsets with equal counts by their items, whatever order the tier has", async (context) => {
  await insertTemporaryBaskets(context, "north", "2024-03-04", [
    [7, ["x1", "x2"]],
    [7, ["x3", "x4"]],
    [7, ["x5", "x6"]],
    [9, ["x3"]],
    [8, ["x4"]],
  ]);
  await openExactAnswer("threshold=5%&minLength=2&search=x&exclude=4011&allowLag=none");
  await waitForText("#result-table tbody", /^x1 ?x2 .* x3 ?x4 .* x5 ?x6 /);
});

test("returns to page 1 if a repeated query may order its ties differently", async () => {
  await openExactAnswer("threshold=5%&sort=length&page=3&allowLag=none");
  await expireResult();

  await clickButton("Next");

  await waitForText("#result-warning", /counted again, so the table starts again at page 1/);
  await waitForText("#page-summary", /^1–50 of 261/);
});

test("says that a search under top k has taken a newer cut", async () => {
  await openExactAnswer("thresholdType=topK&threshold=3&allowLag=none");
  await advanceCut();
  await enterText("Search", "a");
  await waitForText("#result-warning", "updated with newer data");
});

for (const query of ["excludeCategory=Drinks", "sort=items"]) {
  test(`returns to page 1 when the catalog changes under ${query}`, async () => {
    await openExactAnswer(`threshold=5%&${query}&page=3`);
    await callLeader("PUT", "/v1/catalog", { items: CATALOG });
    await waitForText("#result-warning", /catalog.*starts again at page 1/);
    await waitForText("#page-summary", /^1–50 /);
  });
}

/** Sorts a result that has expired, and whose cut is outdated. */
async function sortOutdatedResult() {
  await openExactAnswer("threshold=10%&allowLag=none");
  await advanceCut();
  await expireResult();
  await clickButton("Size");
  await waitForText("#result-warning", "updated with newer data");
}

test("keeps the notice of newer data while the user types", async () => {
  await sortOutdatedResult();
  await getField("Search").fill("banan");
  await waitForText("#page-summary", "of 2 itemsets");
  await waitForText("#result-warning", "updated with newer data");
});

test("drops the notice of newer data when the user runs the query", async () => {
  await sortOutdatedResult();
  await clickButton("Run query");
  await waitForText("#result-warning", /^$/);
});

/** Answers the next query with a converged answer, at the current cut. @param {number} minCount */
async function mockConvergedAnswer(minCount) {
  const exact = await callLeader("POST", "/v1/queries", { minCount, exactOnly: true });
  const answer = { ...exact, status: "approximate", converged: true, unreachableSites: ["south"] };
  const body = `${JSON.stringify(answer)}\n`;
  await page.route("**/v1/queries", (route) => route.fulfill({ body }), { times: 1 });
  return exact.resultId;
}

test("does not report newer data for an answer at the same cut", async () => {
  await mockConvergedAnswer(10);
  await openExactAnswer("threshold=10%");
  assert.equal(await page.locator("#result-warning").innerText(), "");
});

test("changes the summary together with the rows", async () => {
  const resultId = await mockConvergedAnswer(30);
  const exactRows = await holdRequests(
    "**/v1/results/*",
    (request) => !request.url().includes(resultId),
  );
  await openConsole("threshold=10%");
  await waitForText("#page-summary", "of 3 itemsets");

  await exactRows.waitForRequest();

  assert.equal(await page.locator("#answer-status").textContent(), "approximate");
  exactRows.release();
  await waitForText("#answer-status", "Exact");
  assert.match(await page.locator("#page-summary").innerText(), /of 6 itemsets/);
});

test("describes the searched rows in the first line of an export", async () => {
  await openExactAnswer("threshold=10%&search=banan&metadata=true");
  const { lines } = await downloadFile("NDJSON");
  const { itemsetCount, download } = JSON.parse(lines[0]).metadata;
  assert.deepEqual([lines.length - 1, itemsetCount, download.search], [2, 2, "banan"]);
});

test("says how many rules the plot lacks", async () => {
  await page.route("**/v1/results/*/rules", async (route) => {
    const rules = (await (await route.fetch()).text()).trim().split("\n");
    const { lift, ...rule } = JSON.parse(rules[0]);
    rules[0] = JSON.stringify({ ...rule, liftLowerBound: 0, liftUpperBound: lift });
    await route.fulfill({ body: rules.join("\n") });
  });
  await openConsole("threshold=10%&view=rules");
  await waitForText("#rule-plot", /3 of the first 4 rules.*1 rule with a lower bound of 0/);
});

test("names only the counted sites of a scope that also has a group", async (context) => {
  await createTemporaryGroup(context, "coast", ["south"]);
  await openConsole("threshold=20%&siteGroup=coast&sites=north,south");
  await waitForText("#answer-facts", "Scope south in coast,");
});

test("keeps a day that does not exist in the link", async () => {
  await openConsole("threshold=10%&fromDate=2017-02-30");
  await waitForText("#answer-error", "does not exist");
  await page.reload();
  await waitForText("#answer-error", "does not exist");
});

for (const query of ["exclude=Bananas", "view=rules&antecedent=Bananas"]) {
  test(`refuses a name in place of a code in the link ${query}`, async () => {
    await openConsole(`threshold=10%&${query}`);
    await waitForText("#controls .error", "“Bananas” is not a product code");
    assert.equal(await page.locator("#result-table tr").count(), 0);
    await clickButton("Use 4011");
    await waitForText("#page-summary", /of (4 itemsets|1 rule)$/);
  });
}

test("tells a group with a trailing space from the one without", async (context) => {
  await createTemporaryGroup(context, "coast", ["south"]);
  await createTemporaryGroup(context, "coast ", ["north", "south"]);
  await openConsole("threshold=20%&sites=north,south&siteGroup=coast");
  await waitForText("#answer-facts", "Baskets 50");
  await selectOption("siteGroup", "coast ");
  await waitForText("#answer-facts", "Baskets 100");
});

test("compares a group that has only a last day with the whole chain", async (context) => {
  await createTemporaryGroup(context, "coast", ["south"]);
  await openExactAnswer("threshold=20%&siteGroup=coast&toDate=2024-03-20");
  await getField("Compare").check();
  await waitForText("#answer-facts", "Scope coast, until 20 Mar 2024 Baseline All sites, until");
});

test("keeps an emptied baseline when the comparison is toggled", async () => {
  await openExactAnswer("threshold=20%&fromDate=2024-03-11&toDate=2024-03-17&compare=true");
  await getField("Compare").uncheck();
  await getField("Compare").check();
  await waitForText("#answer-facts", "Baseline All sites, all dates");
});

test("names the baseline if its dates are reversed", async () => {
  await openConsole("compare=true&base.fromDate=2024-03-11&base.toDate=2024-03-04");
  await waitForText("#answer-error", "The baseline’s first day, 2024-03-11, is after");
});

test("stays on page 1 after a double click on Previous", async () => {
  await openExactAnswer("threshold=5%&page=2");
  await holdRequests("**/v1/results/*");
  await page.locator("#previous-page").dblclick();
  assert.equal(await page.locator("[name=page]").inputValue(), "1");
});

test("shows page 1 of a filter that a click on Next applies", async () => {
  await openExactAnswer("threshold=5%");
  await getField("Min items").pressSequentially("2");
  await clickButton("Next");
  await waitForText("#page-summary", /^1–50 of 249/);
});

/** Answers the next query with an approximate answer, and returns the held requests for the exact one. */
async function mockUnsettledAnswer() {
  const exact = await callLeader("POST", "/v1/queries", { minCount: 5, exactOnly: true });
  const body = `${JSON.stringify({ ...exact, status: "approximate", converged: false })}\n`;
  const exactAnswer = await holdRequests("**/v1/queries");
  await page.route("**/v1/queries", (route) => route.fulfill({ body }), { times: 1 });
  return exactAnswer;
}

test("returns to page 1 when the exact answer replaces one that the user has paged", async () => {
  const exactAnswer = await mockUnsettledAnswer();
  await openConsole("threshold=5%");
  await waitForText("#page-summary", /^1–50 /);
  await clickButton("Next");
  await waitForText("#page-summary", /^51–100 /);

  exactAnswer.release();

  await waitForText("#result-warning", /replaced.*starts again at page 1/);
  await waitForText("#page-summary", /^1–50 /);
});

test("keeps the page of a link when the exact answer arrives, and says so", async () => {
  const exactAnswer = await mockUnsettledAnswer();
  await openConsole("threshold=5%&page=2");
  await waitForText("#page-summary", /^51–100 /);

  exactAnswer.release();

  await waitForText("#result-warning", /replaced by a more precise one\.$/);
  await waitForText("#page-summary", /^51–100 /);
});

test("exports and saves ties in the order of the table", async (context) => {
  await insertTemporaryBaskets(context, "north", "2024-03-04", [
    [7, ["x1", "x2"]],
    [7, ["x3", "x4"]],
    [7, ["x5", "x6"]],
    [9, ["x3"]],
    [8, ["x4"]],
  ]);
  await openExactAnswer("threshold=5%&minLength=2&search=x&exclude=4011&allowLag=none");
  const { lines } = await downloadFile("CSV");
  assert.match(lines.join(" "), /x1.*x3.*x5/);

  await saveView(context, "ties");
  await page.goto(`${new URL(page.url()).origin}/?saved=ties`);
  await waitForText("#saved-description", "ties");
  await waitForText("#result-table tbody", /^x1 ?x2 .* x3 ?x4 .* x5 ?x6 /);
});

test("removes the dates that Compare has added when it is switched off", async () => {
  await openExactAnswer("threshold=10%");
  await getField("Compare").check();
  assert.match(page.url(), /fromDate/);
  await getField("Compare").uncheck();
  await waitForText("#answer-facts", "Scope All sites, all dates");
  assert.doesNotMatch(page.url(), /Date|baseline/);
});

test("counts at the sites of a saved result after its group has changed or gone", async (context) => {
  await createTemporaryGroup(context, "coast", ["south"]);
  await openExactAnswer("threshold=20%&siteGroup=coast");
  await saveView(context, "coastal");
  const url = `${new URL(page.url()).origin}/?saved=coastal&itemset=jam`;

  await callLeader("PUT", "/v1/site-groups/coast", { sites: ["north"] });
  await page.goto(url);
  await waitForText("#itemset-table tbody", /^south 45 /);

  await callLeader("DELETE", "/v1/site-groups/coast");
  await page.reload();
  await waitForText("#itemset-table tbody", /^south 45 /);
  await callLeader("PUT", "/v1/site-groups/coast", { sites: ["north"] });
});

test("names the values of a level that a category contains in part", async (context) => {
  const levels = { department: "Grocery" };
  await extendCatalog(context, [{ code: "cola", category: "Drinks", levels }]);
  await openExactAnswer("threshold=10%&level=department&includeCategory=Drinks");
  await waitForText("#result-table tbody", "Grocery");
  await waitForText("#answer-warning", /category of most of its items: Grocery \(Drinks\)/);
});
