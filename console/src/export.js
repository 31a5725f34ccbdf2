/** Downloads every row of the current view. */
import { getDisplayedStatus } from "./answer-summary.js";
import { sendRequest } from "./api.js";
import { directory, refreshDirectory } from "./directory.js";
import { createElement, getElement } from "./dom.js";
import { monitorReply } from "./leader.js";
import { createTaskRunner } from "./notice.js";
import { getResultPath, getRowParameters } from "./result-rows.js";
import { getValue } from "./state.js";

/** @import { CommittedView } from "./controls.js" */

/** @param {string} viewName @param {import("./answers.js").Answer} answer @param {string} status @param {string} format */
function createFileName(viewName, answer, status, format) {
  const { siteGroup, level, fromDate, toDate, weekdays = [], tags = {} } = answer.scope ?? {};
  const subject = answer.name
    ? [answer.name]
    : [answer.item, siteGroup, level, fromDate, toDate, ...weekdays, ...Object.keys(tags)];
  const stem = [viewName, ...subject, status].filter(Boolean).join("-");
  return `${stem}.${format === "excel" ? "csv" : format}`;
}

/**
 * Waits for the settled answer, because an earlier one lacks rows. A plain link could not send the token.
 * @param {CommittedView} committed @param {string} format @param {AbortSignal} signal
 */
async function exportResult({ session, selection }, format, signal) {
  const { view } = selection;
  // Parquet has a section for metadata; other formats get an extra line.
  const metadata = format === "parquet" || Boolean(getValue("metadata"));
  await refreshDirectory(signal);
  const names = directory.catalog.itemCount > 0;
  await session.useSettledAnswer(async (answer) => {
    const body = { ...getRowParameters(answer, selection), format, metadata, names };
    const options = { signal, body, ownerUrl: answer.ownerUrl };
    const { blob, status } = await sendRequest(
      getResultPath(answer, view),
      options,
      async (response) => ({
        blob: await monitorReply(response.blob()),
        // The rules of an exact answer may be intervals.
        status: response.headers.get("X-Result-Status") ?? getDisplayedStatus(answer),
      }),
    );
    const href = URL.createObjectURL(blob);
    createElement("a", {
      href,
      download: createFileName(view.name, answer, status, format),
    }).click();
    URL.revokeObjectURL(href);
  });
}

/** @param {() => Promise<CommittedView>} commitView */
export function initializeExport(commitView) {
  for (const button of getElement("export").querySelectorAll("button")) {
    const runTask = createTaskRunner(button.id, "export-error");
    button.addEventListener("click", () =>
      runTask(async (signal) => exportResult(await commitView(), button.value, signal)),
    );
  }
}
