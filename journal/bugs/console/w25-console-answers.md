# W25: wrong or misleading answers in the console

**Found by** the independent test of 0.3.0, in Chromium with the Complete Journey data: 16 cases, grouped here by cause.

## The label and the rows had different sources

| Case | Fix |
|---|---|
| Rules with ranges under "Exact", in a file named `exact`, which stayed after the site's return | The badge follows the displayed rows, and the file's name the reply's `X-Result-Status`. The page asks again when the sites are back, and drops its cached rules. |
| "Exact" above approximate rows during a long sort | While the table has rows, the summary is rendered with the next rows, in one task |
| The plot dropped rules with a lower bound of 0 | Its title and a note count them |
| A scope with sites and a group named uncounted sites | It names the sites of the cut. The list of saved results has no cut, and says "those of … that are in". |
| An export's first line did not describe its rows | In the server: `itemsetCount` counts the download's matches, and the new field `download` has its filters and order. The fix of W17 alone covered only unfiltered substitutes. |
| A saved search followed a later catalog | The server's fix of W24 stores what the view matched |

## A key omitted something that changes the rows

| Case | Fix |
|---|---|
| Equal cuts gave other pages, because ties follow the tier that answered | Pages of an exact answer by count use the API's `rank`, a total order. No other order is total, so there a repeated query returns to page 1 and says so. |
| A search under top k, or a new catalog or group, took a new cut silently | The last settled answer outlives its session unless the user changed the question, and each next one is compared with it. A new catalog returns to page 1 if a level, category, search or order by name depends on it. |
| A keystroke erased the notice, **Run query** kept it, and it appeared without newer data | It lasts until the user asks for a new cut, has its time, and says "newer data" only if the cut differs |
| A replaced saved result kept its old rows | Selecting it reads it again |
| One of two absent sites returned unnoticed, in the answer and in the counts across sites | The loop of bug-c16-console-connections.md. The counts also follow the answer's absent sites. |

## A control was not applied, or was read as something else

| Case | Fix |
|---|---|
| The pasted cells `FROZEN`, `CHICKEN` became `FROZEN CHICKEN` | Pasted cells are quoted. Typed text had the same fault, so a name must now have the commas that the text has. |
| A slider that returned to its start rewrote the field without a `change` event | Releasing it applies the controls |
| An impossible day left the link, so a reload dropped the filter | The link keeps it; a typed one becomes `invalid` |
| `?exclude=Bananas` excluded nothing | Before the first query, a link's value that is no code but a catalog name is an error, with the code as a correction. A value that nothing has stays allowed: it may be a rare item. |
| The group `north ` was trimmed to `north` | Only typed text is trimmed. Levels and saved results had the same fault. |
| A name that is another product's code took that product | Both are offered. Lists had a shortcut for codes that skipped the names; it is gone. |

Rejected: `rank` for exports and approximate answers. It would sort where the server now streams, and delay the first answer. So a file may order
its ties differently from the table; it has the same rows.

**Cost.** The second page of an exact answer makes the server sort the result once, as other columns always did. A pasted list takes one lookup for
each entry, three at a time. A link with items takes one lookup before its query. None of these was timed.

**Tests.** console/test/consistency.test.js, pickers.test.js, saved-views.test.js and absent-sites.test.js;
`ResultLabelsTest.metadataDescribesTheRowsOfAFilteredDownload`. The tests of the order of ties check the order itself and a
mocked expiry; they do not make two tiers answer. The test of two absent sites first passed on 0.3.0, because the return also changed the number of itemsets,
which made the page count again. It now starts from stored counts.
