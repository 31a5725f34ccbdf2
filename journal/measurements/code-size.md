# The size of the code and the manual

The aim was that the main Java code shrinks, apart from new features. **It did not.** It grew from 115,036 lines at 0.4.0 (6566578f) to 142,629 at bfbadaee. Features are 10,462 of those 27,593 lines, so without them it grew by 15%.
Without comments, imports and blank lines it grew from 82,611 to 101,163. The Python client shrank from 3,885 lines to 3,692.

| Module | 0.4.0 | 0.5.0 |
|---|---|---|
| `coordinator` | 40,219 | 49,022 |
| `site` | 19,325 | 26,774 |
| `cli` | 12,489 | 12,010 |
| `core` | 4,641 | 7,520 |
| `benchmarks` | 4,971 | 6,779 |
| The other ten | 33,391 | 40,524 |

## How the growth divides

Each commit's net lines under `*/src/main` (`git log --numstat`), with a model-labelled purpose. A commit that serves two purposes counts for the one in its subject.

| Purpose | Lines | Largest parts |
|---|---|---|
| New features | +10,462 | Values and the adjusted lift 2,594; weekdays, hours and tags 2,334; trends 1,151; erasure 975; following a directory 927; retention 918; rolling upgrades 423; stopped feeds 413; Arrow 390 |
| Speed | +8,532 | Tree results 1,747; the join codec 574; a follower's warm-up 544; bounds from the sums 455; joining sites 438; batched refreshes 417 |
| Small commits, not divided | +3,112 | Below 90 lines up to b8a9c203, and below 40 after it |
| Benchmarks, traces and the oracle | +2,346 | Multiplied sites 728; the report of waits 585; the oracle's checks of the new analyses 506 |
| Bug fixes | +2,085 | Heap limits 426; dense bundles 338; shared receipts and double counts 308; leaks to analysts 241 |
| Dividing classes and packages | +979 | Mostly imports and constructors |
| The redesigns of loading and membership | +77 | Loading −1,089; site epochs +656; replicated marks +510 |

The loading redesign promised 5,000 fewer lines. The command line lost 3,301, but the site and the client took over 2,212.
Site epochs replaced guesses by a protocol, which is longer than the guesses were.

## What could be deleted

| Candidate | Finding |
|---|---|
| Members whose name occurs once in the main code | Three methods, deleted. The others are the public client's, options, or used by tests. |
| Members that no main class file refers to | That search also tells overloads apart. Six methods and one record field went, among them a site's prediction of its next expiry, which only a test read. About 30 short overloads and accessors stay for tests. |
| Message fields | Three are read and never written. All are in the files of earlier releases. |
| 603 pairs of places that share six lines | 555 share only their shape: constructors, option declarations and message definitions. Most of the 48 literal ones are the steps or imports of tests. Those in main code are parameter lists, delegation, one option of two commands, a record that the client and the site cannot share, and a read of a whole file with two ways to fail. |
| Methods with equal bodies | Three in main code. The union-find is now `DisjointSets`, and the other two have one statement and two. Five copies of a test helper became one. |
| `DirectRouter` beside Javalin | Kept. It has [its own gain](small-batch-cost.md): the request threads' overhead fell from 16% of a site's CPU time to 10%. |
| `WeakCache` in place of Caffeine | Kept. Its values go when the key is collected, without a further call ([C34](../bugs/results/c34-weak-cache-values.md)), and it is 50 lines in a module without that dependency. |
| `RecentMap` in place of Caffeine | Kept as `LruMap`, 16 lines on `LinkedHashMap`. Both ends of a link evict the same shared tasks, which needs an exact order that Caffeine does not promise. |
| `replay` against release 0.1.0 | Deleted |
| `Map<String, Object>` in 50 files | Not changed. It is the public form of a request in the Java client, so a typed one would be a second API. |

## `cli/ingest`

It had 5,490 lines at 0.4.0, with `expire` and the requests to many sites.

| Package | Lines |
|---|---|
| `ingest`, with `adopt` and the loop of `--follow` | 2,410 |
| `follow`: the directory's state | 448 |
| `removal`: `expire`, `erase`, `retained` | 406 |
| `sites`: a command at many sites | 329 |
| All | 3,593 |

The directory is below the limit of 2,500 lines, but only by that division. The jobs that it had at 0.4.0, with `adopt`, tags and amounts, take 2,599: `ingest` without the 308 lines of `--follow`, `sites`, and the 168 of `expire`.
No member of the four packages is unused.

## The manual

docs/ fell from 40,413 words to about 35,250. About 5,090 words moved beside the code that they describe, to the `README.md` of `benchmarks`, `counting`, `site`, `coordinator` and `system-tests`.
Only about 200 were cut as repeats: a reading of the reference pages found few facts twice.
