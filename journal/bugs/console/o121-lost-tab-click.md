# O121: a click on a tab was lost after a typed threshold

**Found by** an independent test, which saw it only sometimes.

**How it showed.** After a threshold was typed, a click on **Rules** or **Itemsets** applied the threshold but left the view. A click of 500 ms after typing `1` shows it each time, also for a checkbox.

**Cause.** Pressing the mouse button blurred the field, which applied it. A hint or the new answer then moved the tab away before the release. Only buttons were protected against that.

**Fix.** Tabs and checkboxes take the focus when the mouse button is released. Buttons take it at `click`, but a tab has toggled by then, and the blur would apply
the new view without the changes that depend on it.

**Cost.** None. **Test.** `input.test.js`: "keeps a slow click on ... that also applies a typed threshold".

**Cost**, from the independent test of this fix. An item that is still being typed under "Include items" is applied after the click, so the Substitutes tab no longer took it as its item.
The tab now selects its item again once the typed text has become codes. **Test.** `input.test.js`: "takes an item that is still being typed as the item of Substitutes".
