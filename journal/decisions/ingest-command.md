# An `ingest` that names its keys

**Problem.** Release 0.4.0 inferred from contents whether it had seen a basket: [batch hashes](receipt-identity.md), [runs of equal baskets](overlap-lookup.md), lookups on other dates. Each threshold was wrong
in both directions, so each fix of a double count added a false refusal. The package grew from 2,090 to 5,490 lines and still had 28 open bugs. Then a short trial found
[six more](../bugs/loading/l65-o128-explicit-keys.md), of which one cut a day from 300 receipts to 1.

**The limit.** A file that is loaded again under another site, date or source, and new sales of that key which happen to be equal, are the same bytes with the same options beside the same stored state.
A program that sees only those treats both alike: it doubles the first or refuses the second. Equal sales are real (standing orders, tiny shops), and an edited copy removes any evidence that a threshold relies on.
So the user states the key, and a false statement counts twice.

**Design.** The command picks an operation from its options and from whether the schema has ids. It spools the input, groups basket indexes by partition, and makes one task for each site. All tasks are checked, and then all write.
`expire` and `adopt` use the same runner. A dry run is the first half of it, and a directory feed would call it for each file.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to refuse before the first write | One small check for each site; a dry run of the batches only where a partition already has receipts | A dry run of everything uploads each backfill twice. No check leaves half a file (O128). A two-phase commit across sites lets one dead site block 599. |
| A site that does not answer the check | After 5 s the others write, and it is checked by itself later | Waiting stops the nightly load of a chain for one shop. The price is that its refusal comes late (O87), which the output shows. |
| The day rule of such a site | Read its rows with the last known rule, and verify that before its first write | Waiting, as above. Sending the assumed rule would store it at a site that has none. |
| The same key twice in one input | A pass over the sites' own id hashes, for each partition | Leaving it to the site refuses the second batch after the first is stored, and `--spread` sends no ids |
| `--additional` without ids | Refused; it needs `--source` | A source named after the content's hash survives a rerun, but counts a grown file twice in silence, where 0.4.0 recognized it |
| A default source named after the path | None | It gave every night one name, which caused L2, L31, L45 and L62 |
| `--separate-tables` | Always discards ids | 0.4.0 did so only if two ids collided, so one job changed its kind from night to night |
| The shares of `--spread` | Blocks in file order, as before; a permuted file is refused | A hash of the basket sends all equal baskets to one site. Adding an occurrence number needs a map of all baskets. |
| Two concurrent `--spread` loads | Claims at the first site decide, before the other sites are claimed | Claiming all at once lets each win a part, and both fail |

**Wrong guesses.**

- We first sent a day rule only with `--time-column`, and used the cluster's UTC as its zone. A file with `+01:00` was then read as written once, and converted by the stored UTC in its rerun. A rule may now have no zone, and every load with times stores one.
- The first spool kept each basket's own hashes and mapped all lines for the whole upload: 1.7 GB. Running sums and one mapping for each request gave 1.3 GB. We expected them to lower the peak of a repeated load too, and they did not.

## Cost

7.5M generated baskets, four sites in two processes on the same 11 shared cores, under a load average of 50 to 130. The times show only that there is no large difference; CPU time and peak resident memory are those of `ingest`.

| Input | Run | 0.4.0 | Now |
|---|---|---|---|
| 90 dates with ids, CSV | First | 67 s, 70 s CPU, 9.4 GB | 65 s, 67 s CPU, 8.8 GB |
| | Repeated | 55 s, 60 s CPU, 8.3 GB | 75 s, 78 s CPU, 8.9 GB |
| No ids, one site | First | 6.8 s, 9.3 s CPU, 2.2 GB | 6.7 s, 7.4 s CPU, 1.3 GB |
| | Repeated | 4.0 s, 5.9 s CPU, 0.7 GB | 3.1 s, 4.7 s CPU, 0.9 GB |
| No ids, `--spread` | First | 6.4 s, 9.5 s CPU, 2.2 GB | 6.5 s, 9.3 s CPU, 1.3 GB |

Each figure is one run. An earlier pair with ids took 75 s against 60 s, and 53 s against 64 s when repeated. Reading that CSV alone takes 60 s and 8.5 GB, so the reader is the next thing to improve. A repeat with ids costs more than before, because it uploads a dry run where 0.4.0 matched the hashes of whole batches.
Matching them in the client again would take the decision away from the site; a hash of a partition's receipts in the check would not, and is unbuilt.
Without ids the spool holds plain text, which 0.4.0 converted from JSON for each request.

Five nightly files of 83,334 receipts and 100 late ones took a median of 5.8 s at a site with 7.5M receipts, and 7.6 s at one that began empty. `ReceiptLoadingTest` asserts that a new date needs the same two requests at both.

## Tests that were replaced

The tests of the similarity checks went with them: `ArrivalDateTest`, `PartialOverlapTest`, `OutdatedListingTest`, `CompositeIdTest`, `DirectoryLoadingModelTest`, `FileIngesterTest` and `IngestCommandTest`.
The [index of bugs](../bugs/README.md) names the test that holds each scenario now. A refusal in them asserts status 2, no output and unchanged logs at all sites.

Of 26 external reproductions of loading faults, 22 hold unchanged. The others need options or output that no longer exist:

| Scenario | Why its setup fails | Test |
|---|---|---|
| `additional_repeats_directory_files` | `--additional` without ids is refused | `SnapshotLoadingTest.filesOfADirectoryAreOneSnapshotHoweverTheyAreNamed` |
| `expire_source_removes_earlier_loads` | `ingest` prints no derived source | `ExpireCommandTest.sourceExpiresOnlyWhatWasLoadedUnderItsName` |
| `replaced_baskets_reported_as_present` | An overwrite has no source | `OverwriteTest.removedBasketsAreNeverReportedAsPresent` |
| `python_frame_differs_from_ingest` | Python refuses a frame whose site column is not named, and stores nothing | `test_frame_gives_the_counts_of_ingest` |

`replace_dates_keeps_only_last_file` now holds by a refusal, because it names no date. `OverwriteTest.replaceDatesKeepsAllFilesInOneSequence` names them.
`UpgradeTest` repeated the fixture's load and expected success. Without an adoption it now expects a refusal, and a second test loads every file of each release before and after one.
