/** The dialog that creates, edits and deletes site groups. */
import { fetchJson } from "./api.js";
import { directory, directoryEvents, refreshDirectory } from "./directory.js";
import { createButton, getDialog, getElement, getInput } from "./dom.js";
import { hasErrorCode, InputError } from "./errors.js";
import { formatItems, formatNames, parseItems } from "./format.js";
import { createTaskRunner, createWriteRunner } from "./notice.js";
import { SITE_SOURCE } from "./picker-sources.js";
import { Picker } from "./picker.js";
import { isWellFormedToken } from "./sign-in.js";
import { getList, getValue, setFields } from "./state.js";
import { renderTable } from "./table.js";

/** @import { SiteGroup } from "./directory.js" */

const dialog = getDialog("site-groups");
const picker = new Picker(getInput("group-sites"), SITE_SOURCE);
const runTask = createTaskRunner("group-list", "group-list-error");
const runWrite = createWriteRunner("save-group", "group-error", "group-page-error");
/** The group as it was when the form was filled. Its name is "" if it is new. @type {SiteGroup} */
let editedGroup = { name: "", sites: [] };

/** The server refuses retired sites, so they are dropped. @param {SiteGroup} group */
function editGroup({ name, sites }) {
  editedGroup = { name, sites };
  getInput("group-name").value = name;
  getInput("group-sites").value = formatItems(
    sites.filter((site) => directory.sites.includes(site)),
  );
  picker.clearText();
  picker.renderValue();
  getElement("group-editing").hidden = !name;
  getElement("group-editing-text").textContent = `Editing “${name}”. Another name renames it.`;
}

function readForm() {
  const text = getInput("group-name").value;
  return {
    original: editedGroup,
    name: text === editedGroup.name ? text : text.trim(),
    sites: parseItems(getInput("group-sites").value),
    token: getInput("group-token").value.trim() || undefined,
  };
}

/** @param {string} name */
function findSites(name) {
  return directory.siteGroups.find((group) => group.name === name)?.sites ?? [];
}

/** @param {string} name */
function createConflictError(name) {
  return new InputError(
    `“${name}” was changed by someone else meanwhile. Check the list, and select it again.`,
  );
}

/** @param {string} name @param {import("./api.js").RequestOptions} options */
async function changeGroup(name, options) {
  const refusal = new InputError("Changing site groups needs a valid administrator token.");
  try {
    if (options.token && !isWellFormedToken(options.token)) throw refusal;
    await fetchJson(`/v1/site-groups/${encodeURIComponent(name)}`, options);
  } catch (error) {
    if (hasErrorCode(error, "PRECONDITION_FAILED")) {
      await refreshDirectory(options.signal);
      throw createConflictError(name);
    }
    if (error !== refusal && !hasErrorCode(error, "PERMISSION_DENIED", "UNAUTHENTICATED"))
      throw error;
    getElement("group-token-field").hidden = false;
    getInput("group-token").value = "";
    getInput("group-token").focus();
    throw refusal;
  }
  await refreshDirectory(options.signal);
}

/** The form may change at any `await`, so it is read once. @param {AbortSignal} signal */
async function saveGroup(signal) {
  // Sites are resolved without a request, so no user event precedes `readForm`.
  await picker.waitForCommit();
  const submitted = readForm();
  const { original, name, sites, token } = submitted;
  if (sites.length === 0) throw new InputError("Choose at least one site.");
  const expectedSites = name === original.name ? original.sites : findSites(name);
  const replacesOther = name !== original.name && expectedSites.length > 0;
  if (replacesOther && !confirm(`Replace the site group “${name}”?`)) return;
  const renames = original.name && original.name !== name;
  if (renames) {
    await refreshDirectory(signal);
    if (formatItems(findSites(original.name)) !== formatItems(original.sites))
      throw createConflictError(original.name);
  }
  await changeGroup(name, { signal, token, method: "PUT", body: { sites, expectedSites } });
  if (renames) {
    const fields = ["siteGroup", "base.siteGroup"].filter(
      (field) => getValue(field) === original.name,
    );
    setFields(Object.fromEntries(fields.map((field) => [field, name])));
    const body = { expectedSites: original.sites };
    await changeGroup(original.name, { signal, token, method: "DELETE", body });
  }
  if (editedGroup !== original) return;
  if (JSON.stringify(readForm()) === JSON.stringify(submitted)) editGroup({ name: "", sites: [] });
  else if (name === original.name) editedGroup = { name, sites: sites.toSorted() };
}

/** @param {string} name */
function deleteGroup(name) {
  if (!confirm(`Delete the site group “${name}” for every analyst?`)) return;
  const { token } = readForm();
  runWrite(`“${name}” was not deleted.`, (signal) =>
    changeGroup(name, { signal, token, method: "DELETE" }),
  );
}

function renderList() {
  if (directory.siteGroups.length === 0)
    return getElement("group-list").replaceChildren("There is no site group yet.");
  renderTable(
    getElement("group-list"),
    [
      {
        title: "Name",
        render: (group) =>
          createButton({ class: "link", title: "Edit" }, group.name, () => editGroup(group)),
      },
      { title: "Sites", render: (group) => formatNames(group.sites, 5) },
      {
        title: "",
        numeric: true,
        render: ({ name }) =>
          createButton({ "aria-label": `Delete ${name}` }, "Delete", () => deleteGroup(name)),
      },
    ],
    directory.siteGroups,
  );
}

export function initializeSiteGroups() {
  directoryEvents.addEventListener("change", renderList);
  getElement("open-site-groups").addEventListener("click", () => {
    editGroup({ name: "", sites: getList("sites") });
    dialog.showModal();
    runTask(refreshDirectory);
  });
  getElement("new-group").addEventListener("click", () => editGroup({ name: "", sites: [] }));
  dialog.addEventListener("change", () => picker.renderValue());
  dialog.addEventListener("close", () => (getInput("group-token").value = ""));
  getElement("save-group").addEventListener("submit", (event) => {
    event.preventDefault();
    runWrite(`Saving “${readForm().name}” failed.`, saveGroup);
  });
}
