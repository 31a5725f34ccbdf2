# Alpha and the cap headroom

A higher alpha raises the quotas: sites report fewer candidates, but less slack remains, so more infrequent candidates
are polled and tracked. More headroom makes caps change less often, and also uses up slack. Both defaults (0.75, and an
eighth of the quota) began as guesses.

## Method

`QuotaSweep` counts 60 generated sites with 45 million baskets (750,000 on average, seed 1) three times: the window, the
window one 10-minute batch later, and with the flash sale at the first site. The floor is 0.035%, as for a query at
0.05%, and 30,844 itemsets reach it. Every setting's polls and encoded vectors are derived from those counts, so the
figures do not depend on the machine's load. All 35 rows are in [data/alpha-and-headroom.tsv](../measurements/data/alpha-and-headroom.tsv).

```sh
java --add-modules=jdk.incubator.vector -cp benchmarks/target/classes:cli/target/bordermine.jar \
  io.bordermine.benchmarks.border.QuotaSweep
```

It models the protocol and does not run it. Samples, untracked single items, framing and the expansion of polled
candidates are left out, and a polled candidate is charged the bytes of an average tracked itemset.

## Results

Reported candidates and bytes are for an average site. With a headroom of 1/8:

| Alpha | Plan size | Reported candidates | Cold bytes | Refresh bytes | Added polls in the sale |
|---|---|---|---|---|---|
| 0.5 | 33,902 | 49,393 | 82,417 | 2,124 | 1 |
| 0.6 | 34,716 | 32,151 | 69,410 | 2,083 | 3 |
| 0.7 | 35,934 | 20,392 | 61,171 | 2,090 | 4 |
| **0.75** | 36,585 | 15,968 | 58,205 | 2,101 | 1 |
| 0.8 | 37,555 | 11,906 | 55,936 | 2,133 | 3 |
| 0.85 | 38,935 | 8,457 | 54,674 | 2,191 | 2 |
| 0.9 | 40,820 | 5,422 | 54,252 | 2,273 | 3 |

With alpha 0.75:

| Headroom | Plan size | Cold bytes | Refresh bytes |
|---|---|---|---|
| 1/2 | 43,005 | 60,404 | 2,378 |
| 1/4 | 38,699 | 58,071 | 2,174 |
| **1/8** | 36,585 | 58,205 | 2,101 |
| 1/16 | 35,622 | 59,608 | 2,118 |
| None | 35,028 | 65,348 | 2,833 |

## Choice

Both defaults stay. Alpha 0.75 is within 1% of the fewest refresh bytes and within 8% of the fewest cold bytes; 0.9
would buy that rest with a plan 12% larger. The headroom by itself saves 26% of the refresh bytes and 11% of the cold
bytes, for a plan 4% larger.

The flash sale does not separate the settings: it adds 1 to 10 polls in all of them, with no trend. One site of 60
hardly fills even a slack of 10%. A chain of few sites was not swept.
