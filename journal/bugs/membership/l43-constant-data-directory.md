# L43: a habitual `--data-dir` selected an abandoned directory

**Found by** the independent test of the core, in the fix of [L33](../readers/l32-conflicting-directories.md).

**How it showed.** As L33, for an operator who passes the same `--data-dir` to every `cluster init`: the coordinators were ready without their documents.

**Cause.** The fix took the option for a decision between two directories, although its owner had never seen the question.

**Fix.** The decision has its own option, `--select-data-dir`, which only the refusal asks for. Recording the last `--data-dir` and ignoring an unchanged one was rejected, because that directory could then never be selected.

**Cost.** One option. **Test.** `ClusterInitTest.returningHostNeedsTheDataDirectoryIfItsProcessHasChangedIt`, which now also asserts the refusal with `--data-dir`.
