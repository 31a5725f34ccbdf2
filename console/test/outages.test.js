/** Faults of sites, the network and the leader. */
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  enterText,
  getField,
  openConsole,
  page,
  saveView,
  waitForText,
} from "./browser.js";
import {
  callLeader,
  findLeader,
  insertBaskets,
  insertTemporaryBaskets,
  pauseProcesses,
  QUERY_URLS,
  readToken,
  retryOperation,
  signalProcesses,
} from "./cluster.js";

/** Opens page 1 of 261 itemsets, and then refuses their result as the server does after 60 s. */
async function openExpiredResult() {
  let resultUrl = "";
  page.on(
    "request",
    (request) => request.url().includes("/v1/results/") && (resultUrl = request.url()),
  );
  await openConsole("threshold=5%&allowLag=none");
  await waitForText("#answer-status", "Exact");
  await waitForText("#result-table[aria-busy=false]", "jam");
  const json = { error: { code: "RESULT_EXPIRED", message: "expired" } };
  await page.route(resultUrl, (route) => route.fulfill({ status: 410, json }));
}

/** Runs `injectFault` when the page sends its first request for a file. @param {() => void} injectFault */
async function interruptExport(injectFault) {
  let injected = false;
  await page.route("**/v1/results/*", (route) => {
    if (route.request().postDataJSON()?.format && !injected) {
      injected = true;
      injectFault();
    }
    return route.continue();
  });
}

test("names a stopped feed and an offline node, but no idle spare", async (context) => {
  // After an earlier pause of the site, the node that resumed last may have become the spare.
  const spareId = await retryOperation(async () => {
    const status = JSON.stringify(await callLeader("GET", "/v1/status"));
    const nodeId = /"node":"(north-\w+)"[^}]*"serving":false[^}]*"problem":""/.exec(status)?.[1];
    assert.equal(status.match(/"node":"north-[^}]*"serving":true/g)?.length, 2, status);
    assert.ok(nodeId, status);
    return nodeId;
  });
  await openConsole("threshold=10%&fromDate=2024-03-10");
  await waitForText("#answer-warning", "No basket on these dates at 1 site: north.");
  await waitForText("#health-details", "feed may have stopped: no basket after 2024-03-04");
  await insertTemporaryBaskets(context, "north", "2024-03-11", [[1, ["tea"]]]);
  await waitForText("#health-summary", "2 healthy");

  const resumeSpare = pauseProcesses(context, spareId);
  await waitForText("#health-details", `north Answers queries. Offline: ${spareId}`);
  resumeSpare();
  await waitForText("#health-summary", "2 healthy");
});

test("shows intervals while a site is absent, and becomes exact when it returns", async (context) => {
  await openConsole("threshold=10%");
  await waitForText("#answer-status", "Exact");
  const resumeSite = pauseProcesses(context, "south");
  await waitForText("#health-details", "south Cannot be reached");
  // The absent site has never counted this level.
  await page.goto(`${page.url()}&level=category&itemset=Spreads`);

  await waitForText("#answer-warning", /1 site could not be reached: south\..*updates by itself/);
  await waitForText("#result-table", "Spreads 1 30 – 80 30% – 80%");
  await waitForText("#itemset-sites", /Baskets 30 – 80.*reached: south.*south 0 – 50 50 0% – 100%/);
  const { name, lines } = await downloadFile("CSV");
  assert.equal(name, "itemsets-category-approximate.csv");
  assert.match(lines.join("\n"), /lowerBound,upperBound[^]*Spreads",30,80/);
  await getField("First day").fill("2024-03-01");
  await waitForText("#answer-facts", /Baskets (0|50) – 100/);
  await waitForText("#result-table", "Spreads 1 30 – 80 30% – 100%");
  await waitForText("#itemset-facts", "Baskets 30 – 80 Support 30% – 100%");
  await waitForText("#itemset-table", "south 0 – 50 0 – 50 0% – 100%");
  await page.goBack();
  await getField("Rules").check();
  await waitForText("#filter-note", "a minimum uses the upper bound");
  await waitForText("#result-table", /Drinks ?Spreads 30% – 80% 37.5% – 100%/);

  resumeSite();
  await waitForText("#answer-status", "Exact");
  await waitForText("#result-table", /Drinks ?Spreads 40% 100% 1.33/);
  await waitForText("#itemset-facts", "Baskets 75 Support 75%");
  assert.equal(await page.locator("#answer .notice:visible").count(), 0);
});

test("compares with intervals while a site is absent, beyond the server's timeout", async (context) => {
  // After a heartbeat, the server reports its timeout as the last line of the stream.
  const lines = [
    { status: "heartbeat" },
    { status: "error", error: { code: "SITE_UNREACHABLE", message: "timeout" } },
  ];
  const timeouts = [
    { body: lines.map((line) => `${JSON.stringify(line)}\n`).join("") },
    { status: 504, json: { error: { code: "TIMEOUT", message: "timeout" } } },
  ];
  let requestCount = 0;
  await page.route("**/v1/comparisons", (route) => {
    const reply = route.request().postDataJSON().allowLag === "none" && timeouts[requestCount++];
    return reply ? route.fulfill(reply) : route.continue();
  });
  await openConsole("threshold=30%&sites=north&compare=true&base.sites=south");
  await waitForText("#answer-status", "Exact");
  const resumeSite = pauseProcesses(context, "south");
  await waitForText("#health-details", "south Cannot be reached");
  await clickButton("Run query");
  await waitForText("#answer", /^Approximate.*could not be reached: south/);
  await waitForText("#result-table", /Bananas 4011 1 0 – \d+ 20 0% – \d+% 40% \S+ – ∞/);

  resumeSite();
  await waitForText(
    "#result-table",
    "Bananas 4011 1 0 – 4 20 0% – 8% 40% 5.00 – ∞ +32 pts – +40 pts",
  );
  await waitForText("#answer", /^Exact.* s Small counts are hidden from analysts/);
  assert.ok(requestCount > timeouts.length, "a request that timed out was not repeated");
});

test("names the sites that a comparison awaits, and compares the others", async (context) => {
  pauseProcesses(context, "south");
  /** @type {Promise<import("playwright-core").Route>} */
  const heldRequest = new Promise((resolve) =>
    page.route("**/v1/comparisons", resolve, { times: 1 }),
  );
  await openConsole("threshold=10%&level=department&toDate=2024-03-10&compare=true");
  await waitForText("#awaited-sites", "Waiting for 1 site that cannot be reached: south.");
  await (await heldRequest).continue();
  await waitForText("#answer", /^Approximate.*reached: south.*can give an exact answer/);

  await clickButton("Use only the other sites");

  await waitForText("#answer", /^Exact Scope north.*Baseline north.*Baskets 50 vs 50.* s$/);
});

test("lists the top k with ranges while a site is absent", async (context) => {
  pauseProcesses(context, "south");
  await openConsole("thresholdType=topK&threshold=4&fromDate=2024-02-29");
  await waitForText("#answer-progress", /of 2 sites/);
  await waitForText("#answer", /^Approximate.*could not be reached: south/);
  await waitForText("#page-summary", "of 4 itemsets");
  await waitForText("#result-table", "jam 1 30 – 80");
});

test("compares sites exactly while another is absent, and bounds the chain", async (context) => {
  await insertTemporaryBaskets(context, "north", "2024-03-12", [[25, ["tea"]]]);
  pauseProcesses(context, "south");
  // No other test has these dates, whose stored counts would narrow the ranges.
  await openConsole("threshold=30%&sites=north&fromDate=2024-03-10&toDate=2024-03-16");
  await getField("Compare").check();
  await waitForText("#answer", /^Exact.*Baskets 25 vs 50/);
  await waitForText("#result-table", "tea 1 30 25 60% 100% 1.67");

  await clickButton("Remove north", "#scope > :first-child");
  await waitForText("#answer", /^Approximate.*Baskets \d+ – \d+ vs.*could not be reached: south/);
  await waitForText("#result-table", /tea 1 30 – 80 25 – 75/);
});

test("names a late site as unreachable if it has become so before the next poll", async (context) => {
  pauseProcesses(context, "south");
  const converged = await callLeader("POST", "/v1/queries", {
    minCount: 10,
    allowLag: "none",
    exactOnly: true,
    stopWhenConverged: true,
  });
  const body = `${JSON.stringify({ ...converged, unreachableSites: [] })}\n`;
  await page.route("**/v1/queries", (route) => route.fulfill({ body }), { times: 1 });

  await openConsole("threshold=10%");

  await waitForText("#answer-warning", "could not be reached: south");
});

test("catches up when a site returns from an outage that was not yet noticed", async (context) => {
  await openConsole("threshold=10%&itemset=jam");
  await waitForText("#answer-status", "Exact");
  await insertTemporaryBaskets(context, "south", "2024-03-11", [[20, ["jam"]]]);
  // The first reply is exact at an older sequence, as for a site that is taken to be slow.
  const exact = await callLeader("POST", "/v1/queries", { minCount: 80, exactOnly: true });
  const body = `${JSON.stringify({ ...exact, basketCount: 100, laggingSites: ["south"] })}\n`;
  await page.route("**/v1/queries", (route) => route.fulfill({ body }), { times: 1 });
  const resumeSite = pauseProcesses(context, "south");
  await clickButton("Run query");
  await waitForText("#answer-warning", /south\..*updates by itself/);
  await waitForText("#itemset-warning", "south");
  await insertTemporaryBaskets(context, "north", "2024-03-04", [[10, ["jam"]]]);

  resumeSite();

  await waitForText("#answer", /^Exact.*Baskets 1[23]0 .* s$/);
  await waitForText("#itemset-facts", "Baskets 105");
});

test("keeps a saved view open across a failover, and signs out at the new leader", async (context) => {
  await page.addInitScript(() => Reflect.deleteProperty(Navigator.prototype, "serviceWorker"));
  await openConsole("threshold=5%&search=apples");
  await saveView(context, "apples");
  await page.goto(new URL("/?saved=apples", page.url()).href);
  await waitForText("#page-summary", "1–50 of 192 itemsets");
  const leader = await findLeader();

  pauseProcesses(context, leader.id);
  await clickButton("Next");

  await waitForText("#page-summary", "51–100 of 192 itemsets");
  assert.equal((await downloadFile("NDJSON")).lines.length, 192);
  await waitForText("#reload-warning", "a reload would fail");
  await clickButton("Sign out");
  await page.waitForURL((url) => url.origin !== leader.url);
  await enterText("Analyst token", readToken("analyst"));
  assert.doesNotMatch(page.url(), /apples/);
  await page.goto(new URL("/?saved=apples&page=2", page.url()).href);
  await waitForText("#page-summary", "51–100 of 192 itemsets");
});

test("pages and exports an expired result when the network returns", async () => {
  await openExpiredResult();
  await page.context().setOffline(true);
  await waitForText("#connection-warning", "No connection to the cluster");
  await waitForText("#health-summary", "Unknown");
  await clickButton("Next");
  const file = downloadFile("NDJSON");
  await waitForText("#export", "Preparing");

  await page.context().setOffline(false);

  assert.equal((await file).lines.length, 261);
  await waitForText("#page-summary", "51–100 of 261");
  await page.locator("#connection-warning").waitFor({ state: "hidden" });
  assert.deepEqual(await page.locator(".notice:visible").allInnerTexts(), []);
});

test("returns to page 1 with a notice if an expired result's cut is no longer current", async () => {
  await openExpiredResult();
  await insertBaskets("north", "2024-03-04", [], randomUUID());

  await clickButton("Next");

  await waitForText(
    "#result-warning",
    "updated with newer data, so the table starts again at page 1",
  );
  await waitForText("#page-summary", /^1–50 of 261/);
});

test("continues a waiting query at the new leader after the old one is paused", async (context) => {
  const resumeSite = pauseProcesses(context, "south");
  await openConsole("threshold=10%&allowLag=none");
  await waitForText("#answer-warning", "could not be reached: south");
  const leader = await findLeader();
  const url = page.url();

  pauseProcesses(context, leader.id);
  await waitForText("#leader", new RegExp(`Connected to (?!${leader.id})`));
  await waitForText("#health-details", "south Cannot be reached");
  resumeSite();

  await waitForText("#answer-status", "Exact");
  await waitForText("#result-table", "jam 1 75 75%");
  assert.equal(page.url(), url);
});

test("works from a follower's URL without leaving it", async () => {
  const leader = await findLeader();
  const url = `${QUERY_URLS.find((other) => other !== leader.url)}/?threshold=10%25`;
  await page.goto(url);
  await enterText("Analyst token", readToken("analyst"));
  await waitForText("#page-summary", "of 6 itemsets");
  assert.equal(page.url(), url);
});

test("moves to the leader from a follower's other host name", async () => {
  const leader = await findLeader();
  const url = QUERY_URLS.find((other) => other !== leader.url)?.replace(
    "127.0.0.1",
    "alias.localhost",
  );
  await page.goto(`${url}/?threshold=10%25`, { waitUntil: "commit" });
  await page.waitForURL(`${leader.url}/?threshold=10%25`);
  await waitForText("#sign-in", "This cluster requires a token");
});

// After this test the cluster tolerates no other fault of a coordinator.
test("completes an export, and reloads, at the new leader after the old one is killed", async () => {
  await openConsole("threshold=5%");
  await waitForText("#answer-status", "Exact");
  const leader = await findLeader();
  await interruptExport(() => signalProcesses(leader.id, "SIGKILL"));

  const { lines } = await downloadFile("NDJSON");

  assert.equal(lines.length, 261);
  await waitForText("#leader", new RegExp(`Connected to (?!${leader.id})`));
  await clickButton("Next");
  await waitForText("#page-summary", "51–100 of 261");
  assert.deepEqual(await page.locator(".error:visible").allInnerTexts(), []);

  await page.reload();
  await enterText("Analyst token", readToken("analyst"));
  await waitForText("#page-summary", "51–100 of 261");
});
