# W58: `--saved` read a list of items as one item

**Found by** the independent test of the clients, in the fixes of W28 and W47.

**How it showed.** `query --saved report --exclude tea,jam` excluded nothing, with status 0.

**Cause.** The check asks the sites, so it was skipped for saved results, which must be readable without them.

**Fix.** The command looks the argument up in the saved rows. It runs the usual check only if the argument is in no row and one of its parts is in one.
Deciding by the rows alone was rejected: `chocolate milk` may be rare where `chocolate` and `milk` are frequent.

**Cost.** One small download for each part of an argument with a separator.

**Test.** The cases with `--saved` in `CommandArgumentsTest.refusesAmbiguousArguments`.
