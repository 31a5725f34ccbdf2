# W880: `kr-5.00` passed the check for returns

**Found by** the independent test of the follow-up fixes of loading. Release 0.5.0 has it too.

**How it showed.** In a table without quantities, a negative price is refused as a possible return. `kr-5.00`, `R-5.00`, `RM-5.00` and `Rs-5.00` were not, so the returned item counted as a sale.

**Cause.** Letters directly before the sign counted as a currency only if they were three capitals, so that the code `CC-100` in a column `Cost Center` passes. Python also lacked `2.50 CR` and a final en dash.

**Fix.** Any text may precede the sign of a number with decimals. A whole number looks like a code, so it needs a currency: three capitals, a short word that ends outside ASCII, or one of a few symbols such as `kr`, `R` and `Rp`.

**Limit, since [removed](w1000-column-decides-the-sign.md).** A whole number after another ASCII symbol, such as `Q-5`, still counts as a code. To refuse all of them would refuse `A-2` in a column `Price Group`.

**Test.** Thirteen cases of `cell-cases.txt`, for Java and Python. Nine of them failed in Java before the fix; Python was not run on the earlier code.
