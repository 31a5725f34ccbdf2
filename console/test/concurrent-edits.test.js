/** Saving while the user, or another client, changes something else. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  enterText,
  getField,
  holdRequests,
  openConsole,
  openExactAnswer,
  page,
  waitForText,
} from "./browser.js";
import { callLeader, createTemporaryGroup } from "./cluster.js";

/** Opens the group “coast”, which has the site south. @param {import("node:test").TestContext} context */
async function openGroupDialog(context) {
  await createTemporaryGroup(context, "coast", ["south"]);
  context.after(() => callLeader("DELETE", "/v1/site-groups/east"));
  await openConsole("threshold=20%", "administrator");
  await clickButton("Site groups");
}

async function listGroups() {
  await page.locator("#site-groups [aria-busy=true]").first().waitFor({ state: "detached" });
  return (await callLeader("GET", "/v1/site-groups")).siteGroups;
}

test("keeps a group that is selected while another is being saved", async (context) => {
  await openGroupDialog(context);
  const save = await holdRequests("**/v1/site-groups/east");
  await getField("Sites of the group").fill("north");
  await enterText("Group name", "east");
  await save.waitForRequest();

  await clickButton("coast");
  save.release();

  assert.deepEqual(await listGroups(), [
    { name: "coast", sites: ["south"] },
    { name: "east", sites: ["north"] },
  ]);
  assert.equal(await getField("Group name").inputValue(), "coast");
});

test("completes a rename although the form is cleared and reopened meanwhile", async (context) => {
  await openGroupDialog(context);
  const save = await holdRequests("**/v1/site-groups/east");
  await clickButton("coast");
  await enterText("Group name", "east");
  await save.waitForRequest();

  await clickButton("New group");
  await clickButton("Close");
  await clickButton("Site groups");
  save.release();

  await waitForText("#group-list tbody", /^east south Delete$/);
});

for (const [action, name] of [
  ["overwrite", "coast"],
  ["rename", "east"],
]) {
  test(`refuses to ${action} a group that another client has changed`, async (context) => {
    await openGroupDialog(context);
    await clickButton("coast");
    await callLeader("PUT", "/v1/site-groups/coast", { sites: ["north", "south"] });

    await enterText("Group name", name);

    await waitForText("#group-error", "“coast” was changed by someone else");
    assert.deepEqual(await listGroups(), [{ name: "coast", sites: ["north", "south"] }]);
  });
}

test("keeps the old name of a group that changes during its rename", async (context) => {
  await openGroupDialog(context);
  const deletion = await holdRequests(
    "**/v1/site-groups/coast",
    (request) => request.method() === "DELETE",
  );
  await clickButton("coast");
  await enterText("Group name", "east");
  await deletion.waitForRequest();

  await callLeader("PUT", "/v1/site-groups/coast", { sites: ["north"] });
  deletion.release();

  await waitForText("#group-error", "“coast” was changed by someone else");
  assert.deepEqual((await listGroups())[0], { name: "coast", sites: ["north"] });
});

/** Saves an answer that has not arrived, and closes the dialog. @param {import("node:test").TestContext} context */
async function savePendingAnswer(context) {
  context.after(() => callLeader("DELETE", "/v1/saved-results/pending"));
  const query = await holdRequests("**/v1/queries");
  await openConsole("threshold=10%");
  await clickButton("Saved results");
  await enterText("Save the current answer as", "pending");
  await waitForText("#saved-progress", "Waiting for the complete answer");
  await clickButton("Close");
  return query;
}

test("saves a pending answer, with the view it had, after the dialog is reopened", async (context) => {
  const query = await savePendingAnswer(context);
  await getField("Rules").check();
  await clickButton("Saved results");

  query.release();

  await waitForText("#saved-list", "pending");
  assert.equal((await callLeader("GET", "/v1/saved-results/pending")).view.type, "itemsets");
});

test("reports on the page, and in the dialog, that a pending answer was not saved", async (context) => {
  const query = await savePendingAnswer(context);

  await enterText("Threshold", "20%");
  query.release();

  await waitForText("#controls .error", /“pending” was not saved.*the question changed/);
  await clickButton("Saved results");
  await waitForText("#saved-list", "No result is saved yet");
  await waitForText("#saved-error", "“pending” was not saved");
});

test("exports the view that was shown at the click", async () => {
  await openExactAnswer("threshold=10%");
  const catalog = await holdRequests("**/v1/catalog/levels");
  const download = page.waitForEvent("download");
  await clickButton("NDJSON");

  await getField("Rules").check();
  catalog.release();

  assert.equal((await download).suggestedFilename(), "itemsets-exact.ndjson");
});
