# Why the system needs several machines

## Problem

A single large server is simpler than 1,200 processes, so the first question was whether one would do.

## Arithmetic

These are calculations, not measurements.

| | One machine | 600 sites |
|---|---|---|
| Where baskets live | All at headquarters, which breaks the locality promise | Where they were made |
| Window in memory (4.5B baskets, 10 items, 2 bytes an item) | 90 GB | 150 MB a site |
| Mining at 0.005% (1.41G increments for 7.5M baskets, 0.6 ns each at best) | 510 core-seconds at the histogram floor; several times that with a real kernel | 0.85 s at the floor on the average site, all in parallel |
| Traffic a day | 50M baskets, about 1 GB | Counts only |
| A machine fails | No answers, and 90 GB to load again | One copy of one site is missing; answers go on |

Memory and traffic alone would not force a cluster: 90 GB fits a server, and 1 GB a day fits any link.
Two things do. Baskets must not leave their site, and a cold query must finish in seconds, which takes
hundreds of cores that the sites already own.

## Consequence

The coordinator never sees a basket, so it cannot recount. Everything that it knows must be either a
sum of site counts or a bound, and every answer must be provable from those. The rest of the design
follows from that: see `stateless-caps.md` and `tiers-and-probes.md`.
