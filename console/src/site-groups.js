/** The dialog that creates, edits and deletes site groups. */
import { fetchJson } from "./api.js";
import { directory, directoryEvents, refreshDirectory } from "./directory.js";
import { createButton, getDialog, getElement, getInput } from "./dom.js";
import { hasErrorCode, InputError } from "./errors.js";
import { formatItems, formatNames, parseItems } from "./format.js";
import { createTaskRunner } from "./notice.js";
import { SITE_SOURCE } from "./picker-sources.js";
import { Picker } from "./picker.js";
import { isWellFormedToken } from "./sign-in.js";
import { getList, getValue, setFields } from "./state.js";
import { renderTable } from "./table.js";

const dialog = getDialog("site-groups");
const picker = new Picker(getInput("group-sites"), SITE_SOURCE);
const runTask = createTaskRunner("group-list", "group-error");
let editedName = "";

/** The server refuses retired sites, so they are dropped. @param {import("./directory.js").SiteGroup} group */
function editGroup({ name, sites }) {
  editedName = getInput("group-name").value = name;
  getInput("group-sites").value = formatItems(
    sites.filter((site) => directory.sites.includes(site)),
  );
  picker.clearText();
  picker.renderValue();
  getElement("group-editing").hidden = !name;
  getElement("group-editing-text").textContent = `Editing “${name}”. Another name renames it.`;
}

/** Moves this page's scopes to the new name first. @param {string} name @param {AbortSignal} signal */
async function completeRename(name, signal) {
  const fields = ["siteGroup", "base.siteGroup"].filter((field) => getValue(field) === editedName);
  setFields(Object.fromEntries(fields.map((field) => [field, name])));
  await changeGroup(editedName, { signal, method: "DELETE" });
}

/** @param {string} name @param {import("./api.js").RequestOptions} options */
async function changeGroup(name, options) {
  const token = getInput("group-token").value.trim() || undefined;
  const refusal = new InputError("Changing site groups needs a valid administrator token.");
  try {
    if (token && !isWellFormedToken(token)) throw refusal;
    await fetchJson(`/v1/site-groups/${encodeURIComponent(name)}`, { ...options, token });
  } catch (error) {
    if (error !== refusal && !hasErrorCode(error, "PERMISSION_DENIED", "UNAUTHENTICATED"))
      throw error;
    getElement("group-token-field").hidden = false;
    getInput("group-token").value = "";
    getInput("group-token").focus();
    throw refusal;
  }
  await refreshDirectory(options.signal);
}

/** @param {AbortSignal} signal */
async function saveGroup(signal) {
  await picker.waitForCommit();
  const name = getInput("group-name").value.trim();
  const sites = parseItems(getInput("group-sites").value);
  if (sites.length === 0) throw new InputError("Choose at least one site.");
  const replacesOther =
    name !== editedName && directory.siteGroups.some((group) => group.name === name);
  if (replacesOther && !confirm(`Replace the site group “${name}”?`)) return;
  await changeGroup(name, { signal, method: "PUT", body: { sites } });
  if (editedName && editedName !== name) await completeRename(name, signal);
  editGroup({ name: "", sites: [] });
}

/** @param {string} name */
function deleteGroup(name) {
  if (confirm(`Delete the site group “${name}” for every analyst?`)) {
    runTask((signal) => changeGroup(name, { signal, method: "DELETE" }));
  }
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
    runTask(saveGroup);
  });
}
