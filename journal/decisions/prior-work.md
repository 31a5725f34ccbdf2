# Prior work: what the FUP, ZIGZAG and FDM family offers

The job combines three problems that the literature mostly treats apart: the data changes, the data is distributed, and
the threshold changes while someone waits.

## What was read

Only abstracts, and the first paragraphs of FDM, were available. No text of FUP2, of the first ZIGZAG paper or of the
Count Distribution paper was found. Whatever goes beyond the quoted claims below is our own derivation or measurement.

| Source | Its claim |
|---|---|
| FUP: [Maintenance of discovered association rules in large databases](https://scilit.com/publications/4ddd660a9268a14d96e15872767545e0) | Rules can be maintained incrementally when transactions are *added*; an update can both invalidate rules and create them. |
| [An incremental technique based on negative borders](http://aaai.org/Library/KDD/1997/kdd97-055.php), KDD 1997 | Handles additions and deletions. It scans the whole database, once, only if the negative border expands. |
| Otey, Wang, Parthasarathy, Veloso, Meira: [Mining frequent itemsets in distributed and dynamic databases](https://manuscript.isc.ac/Inventory/49/2370732.htm), ICDM 2003 (distributed ZIGZAG) | Unifies incremental and distributed mining, and produces both the local and the global frequent itemsets. |
| FDM: Cheung, Han, Ng, Fu, Fu: [A fast distributed algorithm for mining association rules](https://experts.illinois.edu/en/publications/fast-distributed-algorithm-for-mining-association-rules), PDIS 1996 | Relations between locally and globally frequent itemsets reduce candidates and messages. |

## Taken

- **From FUP: count the change, not the window.** A site updates its counts from the inserted and the expired batch.
  A 10-minute batch is 1/12,960 of the window.
- **From the negative border: a certificate that nothing is missing.** While no border itemset reaches the threshold,
  no scan is needed. This is what makes a warm query exact without reading the window.
- **From FDM: local pruning, then polling.** If every site is below its share of the threshold, so is the sum. Our
  quotas are that argument with slack added.
- **From distributed ZIGZAG: the combination.** Incremental state lives at the sites, and only counts are merged.

## Left

- **Pruning by the increment.** With inserts alone, an infrequent itemset can become frequent only if it is frequent in
  the new baskets. At 0.05%, one occurrence in a batch of 580 is already frequent there, so the test prunes only absent
  itemsets. With expiries it is unsound, because the threshold count itself can fall.
- **An explicit border.** The generated data has a border of 4.2 million at 0.05% and above 90 million at 0.005%
  ([generator.md](generator.md)). Ours is implied by the plan and never sent.
- **Local frequent itemsets.** One bulk order of 30 items, repeated often enough at one site, has 2^30 locally frequent
  subsets. Our candidates come only from globally frequent itemsets.
- **A poll whenever one site nominates.** FDM's local thresholds add up to the whole global threshold, so any regional
  preference or flash sale forces a poll of every site. [traffic-baselines.md](../measurements/traffic-baselines.md) measures it.

None of these abstracts mentions answers with sound bounds, consistent cuts or failures.
