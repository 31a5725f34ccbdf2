# L39: a failed command replaced a saved result

**Found by** the independent test of the clients, without a script.

**How it showed.** `--save report --replace` destroyed the earlier `report` and then failed: with an unwritable `--output` or an unsupported extension, with more than 5 million rules, and with
`--allow-approximate`, which replaced an exact result with bounds and exited with 3.

**Cause.** The command saved first, and then downloaded the saved copy.

**Fix.** `query`, `rules`, `compare` and `substitutes` download the live result, write it to a temporary file beside `--output` as a test, save, and then write the output. Saving last was rejected: a refused save
would leave a replaced file, and a pager could delay the save until the result has expired. The bounds of a failed query are saved only under an unused name.

**Cost.** With `--save`, a file is written twice, the subsets of rules with `--include` are counted twice, and `--metadata` downloads again, because it names the saved result.
A command can still fail after it has printed "saved as": on standard output or a device, or in that second download. The saved result is then whole and readable.

**Test.** `SaveCommandTest`.
