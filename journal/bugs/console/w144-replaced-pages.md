# W144, W145, S29, O129: the console replaced, clipped or kept what it showed

| Id | Cause | Fix |
|---|---|---|
| W144 | Only the replacement of a settled answer was reported | The check runs where rows are rendered, so a click between an answer's arrival and its rows is covered too. Returning to page 1 in every case would break links to a later page, whose first answer is approximate; those only get the notice. |
| W145 | Ranges did not wrap, and the table's scroll area cut the last visible one after its lower bound | A range wraps between its bounds, so a narrow window cuts both lines alike |
| S29 | A refused token opened the dialog above the old page | Once a token has been accepted, its end loads a new page. Clearing each view and cache was rejected: the next cache would be forgotten. Sign out also drops the question and the tab's storage. Earlier entries of the browser's history keep their addresses, which no page can remove. |
| O129 | Only the live table asked for `sort=rank`. Compare wrote dates and never removed them. The counts across sites resolved a saved group's name again. | One function gives the parameters of the table and the export, also for saved results. Compare restores the dates unless the user has edited them. A saved result names its own sites unless the group still has them. |

Each has a test in `consistency.test.js`, `layout.test.js` or `sign-out.test.js`.
