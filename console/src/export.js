/** Downloads every row of the current view. */
import { getDisplayedStatus } from "./answer-summary.js";
import { sendRequest } from "./api.js";
import { directory, refreshDirectory } from "./directory.js";
import { createElement, getElement } from "./dom.js";
import { createTaskRunner } from "./notice.js";
import { getResultPath, readSelection } from "./result-rows.js";
import { selectView } from "./result-view.js";
import { getValue } from "./state.js";

/** @import { QuerySession } from "./query-session.js" */

/** @param {string} viewName @param {import("./answers.js").Answer} answer @param {string} format */
function createFileName(viewName, answer, format) {
  const { siteGroup, level, fromDate, toDate } = answer.scope ?? {};
  const subject = answer.name ? [answer.name] : [answer.item, siteGroup, level, fromDate, toDate];
  const stem = [viewName, ...subject, getDisplayedStatus(answer)].filter(Boolean).join("-");
  return `${stem}.${format === "excel" ? "csv" : format}`;
}

/**
 * Waits for the settled answer, because an earlier one lacks rows. A plain link could not send the token.
 * @param {QuerySession} session @param {string} format @param {AbortSignal} signal
 */
async function exportResult(session, format, signal) {
  const { view, parameters } = readSelection(selectView(session.answer), session.answer);
  // Parquet has a section for metadata; other formats get an extra line.
  const metadata = format === "parquet" || Boolean(getValue("metadata"));
  const body = { ...parameters, format, metadata, names: directory.catalog.itemCount > 0 };
  await session.useSettledAnswer(async (answer) => {
    const options = { signal, body, ownerUrl: answer.ownerUrl };
    const blob = await sendRequest(getResultPath(answer, view), options, (response) =>
      response.blob(),
    );
    const href = URL.createObjectURL(blob);
    createElement("a", { href, download: createFileName(view.name, answer, format) }).click();
    URL.revokeObjectURL(href);
  });
}

/** @param {() => Promise<QuerySession>} getSession applies pending input first */
export function initializeExport(getSession) {
  for (const button of getElement("export").querySelectorAll("button")) {
    const runTask = createTaskRunner(button.id, "export-error");
    button.addEventListener("click", () =>
      runTask(async (signal) => {
        await refreshDirectory(signal);
        await exportResult(await getSession(), button.value, signal);
      }),
    );
  }
}
