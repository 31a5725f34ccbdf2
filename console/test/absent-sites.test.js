/** Waiting for absent sites, which must neither hold a connection nor miss a return. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  enterText,
  getField,
  openConsole,
  openExactAnswer,
  page,
  waitForText,
} from "./browser.js";
import { insertTemporaryBaskets, pauseProcesses, readToken } from "./cluster.js";

test("serves four tabs while a site is absent", async (context) => {
  pauseProcesses(context, "south");
  await openConsole("threshold=10%&itemset=jam&fromDate=2024-02-01");
  await waitForText("#itemset-warning", "south");
  for (const itemset of ["tea", "4011", "jam"]) {
    const tab = await page.context().newPage();
    await tab.goto(page.url().replace("itemset=jam", `itemset=${itemset}`));
    await tab.getByLabel("Analyst token").fill(readToken("analyst"));
    await tab.keyboard.press("Enter");
    await tab.locator("#itemset-warning", { hasText: "south" }).waitFor();
    await tab.locator("#answer-warning", { hasText: "south" }).waitFor();
  }
  await enterText("Search", "banan");
  await waitForText("#page-summary", "of 2 itemsets");
});

test("marks the rules of an exact answer as approximate until a site returns", async (context) => {
  // No other test has this date, whose stored counts would spare the request to the sites.
  await openExactAnswer("threshold=10%&include=tea&fromDate=2024-01-15&allowLag=none");
  const resumeSite = pauseProcesses(context, "south");
  await waitForText("#health-details", "south Cannot be reached");

  await getField("Rules").check();

  await waitForText("#result-table", " – ");
  await waitForText("#answer", /^Approximate.*has not counted the subsets/);
  assert.equal((await downloadFile("CSV")).name, "rules-2024-01-15-approximate.csv");
  resumeSite();
  await waitForText("#answer-status", "Exact");
  await waitForText("#result-table", /jam 40% 100% 1.33/);
  assert.equal((await downloadFile("CSV")).name, "rules-2024-01-15-exact.csv");
});

test("counts an itemset again when one of two absent sites returns", async (context) => {
  // With stored counts, the return changes nothing in the answer but its absent sites.
  await openExactAnswer("threshold=10%&itemset=jam&allowLag=none");
  pauseProcesses(context, "south");
  const resumeNorth = pauseProcesses(context, "north");
  await waitForText("#health-summary", "2 unreachable");
  await clickButton("Run query");
  await waitForText("#answer-warning", "2 sites could not be reached");
  await waitForText("#itemset-warning", "2 sites could not be reached");

  resumeNorth();

  await waitForText("#itemset-warning", /^1 site could not be reached: south\. The/);
  await waitForText("#answer-warning", /^1 site could not be reached: south\. The/);
});

test("adds the counts of a slow site while another is absent", async (context) => {
  pauseProcesses(context, "south");
  await openConsole("threshold=10%");
  await waitForText("#health-details", "south Cannot be reached");
  await waitForText("#answer-warning", "south");
  await insertTemporaryBaskets(context, "north", "2024-03-04", [[20, ["jam"]]]);
  const resumeNorth = pauseProcesses(context, "north");
  await clickButton("Run query");
  await waitForText("#answer-warning", "north");

  resumeNorth();

  await waitForText("#answer-warning", /^1 site could not be reached: south\. The/);
  await waitForText("#answer-facts", "Baskets 120");
});
