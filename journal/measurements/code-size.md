# The size of the code and the manual

The aim was that the main Java code shrinks, apart from new features. **It did not.** It grew from 115,036 lines at 0.4.0 (6566578f) to 133,148 at b8a9c203, and less than half of that is features.

Later work on speed and on analyses took it to about 141,900, which is not divided here.

## How the growth divides

Each commit's net lines under `*/src/main` (`git log --numstat`), with a model-labelled purpose. A commit that serves two purposes counts for the one in its subject.

| Purpose | Lines | Largest parts |
|---|---|---|
| New features | +7,868 | Weekdays, hours and tags 2,334; trends 1,151; erasure 975; following a directory 927; retention 918; rolling upgrades 423; stopped feeds 413; Arrow 390 |
| Speed | +5,207 | Tree results 913; the join codec 574; a follower's warm-up 544; bounds from the sums 455; joining sites 438 |
| 90 commits below 90 lines, not divided | +2,222 | |
| Bug fixes | +1,128 | Heap limits 426; shared receipts and double counts 308; abandoned Raft logs 206 |
| Dividing classes and packages | +865 | Mostly imports and constructors |
| Benchmarks | +728 | Multiplied sites |
| The redesigns of loading and membership | +77 | Loading −1,089; site epochs +656; replicated marks +510 |

The loading redesign promised 5,000 fewer lines. The command line lost 3,301, but the site and the client took over 2,212.
Site epochs replaced guesses by a protocol, which is longer than the guesses were.

## What could be deleted

| Candidate | Finding |
|---|---|
| Members whose name occurs once in the main code | Three methods, now deleted. The others are the public client's, options, or used by tests. |
| 244 pairs of places that share six lines | 229 share only their shape: constructors, option declarations and message definitions. Of the 15 literal ones, 10 are in tests or between a test and its subject. The others are a record that the client and the site cannot share, and four runs of six or seven lines. No logic is there twice. |
| `DirectRouter` beside Javalin | Kept. It has [its own gain](small-batch-cost.md): the request threads' overhead fell from 16% of a site's CPU time to 10%. |
| `WeakCache` in place of Caffeine | Kept. Its values go when the key is collected, without a further call ([C34](../bugs/results/c34-weak-cache-values.md)), and it is 50 lines in a module without that dependency. |
| `RecentMap` in place of Caffeine | Kept as `LruMap`, 16 lines on `LinkedHashMap`. Both ends of a link evict the same shared tasks, which needs an exact order that Caffeine does not promise. |
| `replay` against release 0.1.0 | Deleted |
| `Map<String, Object>` in 50 files | Not changed. It is the public form of a request in the Java client, so a typed one would be a second API. |

## `cli/ingest`

| Package | Before | After |
|---|---|---|
| `ingest`, with `adopt` and the loop of `--follow` | 3,575 | 2,394 |
| `follow`: the directory's state | | 448 |
| `removal`: `expire`, `erase`, `retained` | | 392 |
| `sites`: a command at many sites | | 329 |
| The date options, now in `options` | | 41 |
| All | 3,575 | 3,604 |

So the limit of 2,500 lines holds only by the division. One set of options now serves both ways to load, which saves less than the new imports cost.

## The manual

docs/ fell from 40,413 words to 35,198. About 5,090 words moved beside the code that they describe, to the `README.md` of `benchmarks`, `counting`, `site`, `coordinator` and `system-tests`.
Only about 200 were cut as repeats: a reading of the reference pages found few facts twice.
