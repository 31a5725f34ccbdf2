# A model test of loading

**Problem.** The model test of 0.4.0 passed while 28 loading bugs were open. It accepted any refusal of input without ids, drove only the command line, and gave each basket an item of its own,
so it had no identical baskets. With one process for each command, CI could afford one seed of 40 steps.

## Design

The model (`loading/model`) is the contract's table of operations. It keeps lists of baskets, shares no code with the product, and predicts for each command the reasons for a refusal or the counts of
each site's reply. A refusal must name one of those reasons. After each command, the counts of all 15 itemsets of the 4 items must equal the model's, which determines the window.

A seed has 30 steps on two sites, with 4 dates and 4 ids, so most commands meet stored keys. Its first 6 steps apply one operation to each kind through one interface; 20 consecutive seeds have all 60 combinations.

| Varies | How |
|---|---|
| Interface | Plain HTTP, the Java client, the command line, Python; tills' writes through the three that have them |
| Layout | CSV or Parquet, also INT96; order of rows and columns; padded, mapped and typed ids; times at both ends of a business day |
| Baskets | Empty, identical, late, voids, returns and exchanges; sources, batch ids, spreads, undated input |
| Hours | A load with times gives each basket one of six hours, at both ends of each rule's day, in its earliest row. A fifth of the replacements have an empty `hour` column instead. A replacement with hours is repeated with one hour changed. The counts of each hour are compared after a replacement and at the end. |
| Killed client | A proxy forwards its first writes, withholds the last reply, and fails all further requests. An overwrite or append must be whole or absent. The command is then repeated. |
| Killed node | Twice for each cluster, under the commands of all running seeds: once until spares have taken over, once with a restart |
| Concurrent loads | Two at once; the model keeps every order that explains the replies and counts |
| Rare sequences | Each seed ends with one of eight, on an emptied site: a batch id on another date or as a source's name, a reload after an expired overwrite, 20 equal baskets, padded ids, an array without fields, a skipped load with a rule |
| Automatic window | Every third seed goes on under a window that excludes its first date, then under a longer one with retained batches, and after their reinsertion. The date at the window's edge is unused, so midnight changes nothing. |
| Retirement | One seed of each cluster writes to its retired sites over HTTP, and through all interfaces after `add-site` |
| Earlier releases | Every fourth seed starts on a log that 0.1.0 to 0.4.0 wrote (`write-loading-fixture`); adoptions are among its commands |

| Choice | Rejected |
|---|---|
| Java, with the command line in the test's JVM and long-lived Python workers | A process for each command costs about a second, and 2,000 seeds have 25,000 of those two interfaces |
| 48 seeds share a cluster of real processes, each with a `cluster.json` of its two sites | A cluster for each seed: a start takes 7 to 10 s. With 96, the timers of idle sites took most of the CPU time. Sites in the test's JVM cannot be killed. |
| The proxy | SIGKILL after a random delay seldom falls between two writes of a small file |

**Not predicted.** The counts that an adoption, a repeated batch id or an equal overwrite with ids or a new day rule reports; the window is still compared. If a refused command of several requests
took 5 s, a site may have missed its check while others wrote, as documented: both sites are emptied, and the seed goes on. The readers' refusal of one id on both sides of midnight without
`--day-start` depends on values, so such times are not generated. Spread shares are equal.

```sh
bin/test -pl system-tests -am -Dtest=LoadingModelTest -Dloading.seed=48 -Dloading.seedCount=2000
```

## Against 0.4.0

`RepeatedExportTest` has fixed scenarios for the same model. It ran with `-Dloading.launcher=PATH` on 6566578f, through a wrapper that renames `--time-column` to `--date-column`. These 5 failed, and pass now.
A list of counts starts with the number of baskets.

| Bug | Scenario | Output, shortened |
|---|---|---|
| L60 | A correction with the id columns reversed | `expected the counts [4, 3, 1, 1, 2, ...], but were [4, 3, 0, 0, 3, ...]`: the other till's receipt was replaced |
| L65 | One late receipt in an overwrite | `expected a refusal for [DATE_NOT_NAMED], but was {} with [2, ...]`: the previous date lost its 3 receipts |
| W136 | A further id column | `expected a refusal for [OTHER_ID_FIELDS], but was {} with [8, ...]`: 4 became 8 |
| W136 | Padded ids | `expected the counts [4, ...], but were [8, ...]` |
| W136 | Another time zone | `expected a refusal for [OTHER_DAY_RULE], but was {} with [8, ...]` |

The first version of the L65 scenario passed on 0.4.0: its two dates had equal receipts, so a similarity check refused the file, and the pattern for the reason matched any message with "date".

## Against 0.5.0

The model of 0.5.0 passed beside a dozen loading bugs. It had copied the site's rules for voids and skipped loads, and drew no second date for a batch id, no array from a till and no input of 20 baskets.
It now has the manual's rules. The new steps follow the earlier ones, so each seed keeps its first 30.

With the sites and the command line of a05a61e1, and without the options that it lacks, 15 of seeds 0 to 23 failed for these rules: voids, repeats on another date or after a source, equal baskets, padding, arrays and
a skipped load's dating. The other 9 ended earlier, at a new refusal of the Python client that the drivers did not yet lift. So no seed reached the window or the retirement there. The default seeds pass now, in 152 s on 4 cores.

Not modelled: erasure, a detected date column, a rule that moves a sale by two dates, and a till's refused write to a retained date, which reinserts that date.

## What it found

| In | Finding |
|---|---|
| The readers | A Parquet file without rows could not be read, so an empty night did not clear its date. A table of one column took its item separator for the column separator. |
| The site | A till's overwrite of an adopted date kept the adopted id fields (seeds 1524 and 1848), so the till's next write was refused, and a file was accepted beside other ids. `overwriteByATillEndsTheAdoptedIdFields` holds it. |
| The model | Wrong guesses where the contract was silent: a repeated void is not unmatched; a till's write does not keep a day rule alive, and is no change if it is wholly skipped; an adoption is refused beside ids with another number of values |
| The model, with hours | Seed 477: an overwrite also supersedes a version whose correction has expired. An upsert that changes only an hour made that history likely enough. Seed 490: after the expiry of a date's first source, its receipts come first, and a later addition without ids no longer blocks new ones. The site treats it as if that source had never been loaded, and the model had judged the addition at its arrival. Seed 1639: once a till's overwrite has expired, the overwrite that it replaced no longer refuses appends to the empty date. In all three, the model changed and the site did not. |

The first generator reached the refusal of an expiry with shared receipts once in 384 seeds. It now expires the sources that a seed has used, and often stays on one partition: 53 times in 2,000.

## The three rules that followed the site

Each was judged again from the contract alone, by a model that had written neither side. The contract does not say what an expiry of a part of a date leaves. All three follow from one rule, which
[the manual](../../docs/loading.md#keys) now states: the remaining batches alone decide, and what an expired batch had replaced stays removed. A site could not do otherwise, because it drops expired batches from its log.

| Seed | History | The site | Verdict |
|---|---|---|---|
| 477 | Insert, correction, expiry of the correction, overwrite without that receipt, the insert again | Skips it | Right. The model's first rule let a repeated command undo a part of the overwrite, against invariant 1. |
| 490 | A source without ids, additional receipts, a second source without ids, expiry of the first source, new receipts | Takes them without `--additional` | Right. The same writes without the first source are a partition of receipts with one addition, which takes new receipts. The second source has stated that it repeats none. |
| 1639 | Overwrite, a till's overwrite, expiry of that, a till's append | Takes it | Right. The refusal exists because the overwrite's file may hold the append, and no basket of that file counts any more. Refusing would widen the one exception to invariant 6. |

So the site did not change. The default run has these three seeds in a cluster of their own. With the model's earlier rules restored, each of them fails.

## Measured

All on a shared machine at a load average of 50 to 180.

| Run | Cores | Result |
|---|---|---|
| The default 48 seeds | 11 and 2 | Passed in 37 s and 125 s |
| Seeds 48 to 2047, first run | 11 | 6 failed: 2 for the adopted id fields above, and 4 for the reply to an equal overwrite, in which the window was right |
| Second run | 11 | Seed 1144 failed. The model expected named fields in the ids of an overwritten batch that had never been adopted. |
| Third run, at 06b68906 | 11 | All passed in 699 s: 56,112 single commands, 21,536 of them during a node's fault, 4,768 killed clients and 3,889 concurrent pairs. All 15 reasons for a refusal occurred. One seed was reset after a slow refusal. |
| Seeds 96 to 2111, with hours | 4 | 2,013 passed, and seeds 477, 490 and 1639 showed the model's three errors above: 56,692 single commands, 4,813 killed clients, 3,776 concurrent pairs and 740 replacements with hours. The model was corrected during the run, and the repeat with a changed hour came after it. |
| The final model, seeds 0 to 431 | 4 | All passed |
| The final model, seeds 432 to 2063, at ede646eb | 1 or 2 | All passed in their first run: 47,072 single commands, 20,801 of them during a node's fault, 3,925 killed clients, 3,062 concurrent pairs and 1,161 replacements with hours. 33 times, a seed was reset after a slow refusal. So 2,013 seeds outside the default run have passed. |
| The final model, with a site that compares no hour in an upsert or an overwrite | 4 | 14 of the default 48 seeds failed, for both reasons |

The run of seeds 432 to 2063 used only the first compiler. On one shared core a seed took 8.5 s in clusters of 48, so after the first 96 the clusters had 16 or 24 seeds and their data in a tmpfs. A seed then took 6 to 8 s there, and 2.4 s on two idle cores.
