/** The token of a tab that visits several coordinators. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, enterText, openExactAnswer, page, saveView, waitForText } from "./browser.js";
import { findLeader, QUERY_URLS, readToken } from "./cluster.js";

/** @type {Record<string, (url: string) => Promise<unknown>>} */
const NAVIGATIONS = { Back: () => page.goBack(), "its URL": (url) => page.goto(url) };

for (const [method, navigate] of Object.entries(NAVIGATIONS)) {
  test(`signs out of another coordinator too, which ${method} opens`, async () => {
    const leader = await findLeader();
    const url = `${QUERY_URLS.find((other) => other !== leader.url)}/?threshold=10%25`;
    await page.goto(url);
    await enterText("Analyst token", readToken("analyst"));
    await waitForText("#answer-status", "Exact");
    await openExactAnswer("threshold=10%");
    await clickButton("Sign out");
    await waitForText("#sign-in", "This cluster requires a token");

    await navigate(url);

    await waitForText("#sign-in", "This cluster requires a token");
    assert.equal(page.url(), url);
    assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
  });
}

for (const [description, path] of [
  ["a page without the console", "/health/ready"],
  ["an error page", `/?search=${"x".repeat(18_000)}`],
]) {
  test(`signs out of a coordinator that the tab left through ${description}`, async () => {
    const leader = await findLeader();
    const origin = QUERY_URLS.find((other) => other !== leader.url);
    await page.goto(`${origin}/?threshold=10%25`);
    await enterText("Analyst token", readToken("analyst"));
    await waitForText("#answer-status", "Exact");
    await page.goto(`${origin}${path}`);
    await openExactAnswer("threshold=10%");
    await clickButton("Sign out");
    await waitForText("#sign-in", "This cluster requires a token");

    await page.goBack();
    await page.goBack();

    assert.equal(page.url(), `${origin}/?threshold=10%25`);
    assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
  });
}

test("removes an administrator's counts when that token is revoked", async () => {
  await openExactAnswer("threshold=10%&itemset=jam", "administrator");
  await waitForText("#itemset-table", "north");
  const authorization = `Bearer ${readToken("administrator")}`;
  const json = { error: { code: "UNAUTHENTICATED", message: "the token is revoked" } };
  await page.route("**/v1/**", (route) =>
    route.request().headers().authorization === authorization
      ? route.fulfill({ status: 401, json })
      : route.fallback(),
  );

  await waitForText("#sign-in-error", "The token was refused");

  assert.equal(await page.locator("#result-table tr, #itemset-table tr").count(), 0);
  await enterText("Analyst token", readToken("analyst"));
  await waitForText("#itemset-table", "north");
});

test("leaves no question in the address or the tab's storage after signing out", async (context) => {
  await openExactAnswer("threshold=10%&search=banan");
  await saveView(context, "fruit");
  await clickButton("Saved results");
  await clickButton("fruit");
  await waitForText("#saved-description", "fruit");

  await clickButton("Sign out");

  await waitForText("#sign-in", "This cluster requires a token");
  assert.equal(new URL(page.url()).search, "");
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /banan/);
});

test("leaves no question in the address if a request is refused during the sign-out", async () => {
  await openExactAnswer("threshold=10%&search=banan");

  // The refusal arrives in the task of the click, so it always precedes the new page.
  await page.evaluate(async (path) => {
    const { promptForToken } = await import(path);
    document.getElementById("sign-out")?.click();
    promptForToken();
  }, "/console/sign-in.js");

  await waitForText("#sign-in", "This cluster requires a token");
  assert.doesNotMatch(page.url(), /banan/);
  assert.equal(await page.locator("#sign-in-error").textContent(), "");
});
