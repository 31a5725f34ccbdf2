# L46: appended baskets were skipped if they equalled another source

**Found by** the independent test of the fix of [W67](w67-small-source-of-directory.md), which caused it.

**How it showed.** Files of 150 and 10 baskets were loaded. The first gained 160, of which the first 10 equalled the second file. 310 of 320 counted.

**Cause.** `SourceResolver.compareSmallSource` took every match after loaded baskets for a concatenation.

**Fix.** The match must start a file, or have 20 baskets in a single file whose own name has no matched batch. Otherwise it may be new sales or a copy, and the command is refused.

**Failed attempt.** The first fix knew only the file's own source. Its independent test loaded the file through its directory first, and 215 of 240 counted. The sources of all parent directories now count as its name.

**Not chosen.** Inserting them: a concatenation that is written again under its name would count twice.

**Cost.** A concatenation inside the loaded directory can be refused too. Appended baskets that equal a source must be loaded from a file of their own, with a new `--source`. A file that is both renamed and extended by a whole source of 20 baskets equals a concatenation, and is read as one.

**Tests.** `PartialOverlapTest.appendedBasketsThatEqualAnotherSourceAreNotSkipped` and `appendedBasketsAreNotSkippedUnderAnotherPathOfTheFile`.
