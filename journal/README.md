# Journal

Why the system is as it is, with the attempts that failed. Entries describe the code at the time that they were written.

[Bugs](bugs/README.md) have their own index, with a directory for each area.

## Decisions

- [Absent bounds from the sums](decisions/absent-bounds-from-sums.md)
- [Acknowledgements during a cold query](decisions/acknowledgement-latency.md)
- [The adjusted lift](decisions/adjusted-lift.md)
- [Alpha and the cap headroom](decisions/alpha-and-headroom.md)
- [Arrow streams without Arrow's vector library](decisions/arrow-streams.md)
- [Border maintenance at a site](decisions/border-maintenance.md)
- [Cold queries](decisions/cold-queries.md)
- [Views that follow one state](decisions/console-state.md)
- [A console that survives its coordinator and takes names](decisions/console.md)
- [Coordinator recovery from an old or empty disk](decisions/coordinator-recovery.md)
- [Checkpoints and attachments outside the Raft log](decisions/coordinator-values.md)
- [Replacing a site copy](decisions/copy-replacement.md)
- [The count codec](decisions/count-codec.md)
- [An early snapshot for a lagging answer](decisions/early-snapshot.md)
- [The join codec](decisions/join-codec.md)
- [Predicting a launch](decisions/launch-prediction.md)
- [Between the last reply and the answer](decisions/query-path.md)
- [Commits of ten baskets](decisions/small-commits.md)
- [Deferred excess changes](decisions/deferred-excesses.md)
- [The excess table](decisions/excess-table.md)
- [The candidate search](decisions/candidate-search.md)
- [From the last site to the last byte](decisions/answer-path.md)
- [Dense bundles](decisions/dense-bundles.md)
- [The counting kernel](decisions/counting-kernel.md)
- [Credentials](decisions/credentials.md)
- [Results as trees](decisions/tree-results.md)
- [Packed trees and their differences](decisions/packed-trees.md)
- [Rows that are stored when they are read](decisions/deferred-rows.md)
- [Drift summaries](decisions/drift-summaries.md)
- [The generator](decisions/generator.md)
- [Sites advance independently in plan version](decisions/independent-plan-versions.md)
- [An `ingest` that names its keys](decisions/ingest-command.md)
- [Erasing a receipt](decisions/erasure.md)
- [Following a directory](decisions/following-a-directory.md)
- [Repeating an ingestion without counting twice](decisions/ingest-resumption.md)
- [Detecting the layout of a file](decisions/input-detection.md)
- [A strict grammar in place of guessing](decisions/input-grammar.md)
- [Item groups in a scope](decisions/item-groups-in-scopes.md)
- [A successor that has already run the leader's code](decisions/warm-successor.md)
- [A failover at 600 sites](decisions/failover-at-full-size.md)
- [A site counts before it joins](decisions/joining-sites.md)
- [The leader's work follows the change](decisions/leader-work.md)
- [Loading by partition](decisions/loading-by-partition.md)
- [A model test of loading](decisions/loading-model-test.md)
- [A log whose size follows the window](decisions/log-age.md)
- [Lowering a threshold](decisions/lowering.md)
- [The whole `mine` command](decisions/mine-command.md)
- [Multiplied sites](decisions/multiplied-sites.md)
- [Thousands of sites](decisions/thousands-of-sites.md)
- [New popular items](decisions/new-items.md)
- [The oracle and the replay driver](decisions/oracle.md)
- [Finding a part of a batch](decisions/overlap-lookup.md)
- [P-values, and substitutes](decisions/p-values.md)
- [Growth beside a launch](decisions/polling-by-rate.md)
- [Prior work: what the FUP, ZIGZAG and FDM family offers](decisions/prior-work.md)
- [Processes, memory and startup](decisions/process-model.md)
- [A large result in pandas](decisions/python-client.md)
- [Loading from Python](decisions/python-loading.md)
- [Stages, timeouts and answers that only improve](decisions/query-progress.md)
- [Receipt identity](decisions/receipt-identity.md)
- [Replacing a machine when the site is the authority](decisions/replacing-a-machine.md)
- [The replica is inside the site](decisions/replica-inside-the-site.md)
- [Marks, leadership ids and settings that a site replicates like a write](decisions/replicated-marks.md)
- [The reply log, and followers that keep every tier](decisions/reply-log.md)
- [One client's retained results, and pages of saved ones](decisions/result-budgets.md)
- [Delivering and retaining results](decisions/result-delivery.md)
- [No clock destroys data](decisions/retention.md)
- [Rules on approximate results](decisions/rule-intervals.md)
- [Filters, rules and top-k on a mined result](decisions/rules-and-filters.md)
- [The schema decides whether a table is read](decisions/schema-decides-reading.md)
- [One resolution of scope, cut and listing](decisions/scope-resolution.md)
- [Subtracting scopes](decisions/scope-subtraction.md)
- [Scopes, comparisons and saved results in the API](decisions/scopes-and-comparisons.md)
- [Shared results outside the heap](decisions/shared-results.md)
- [Dating and expiring batches with wrong clocks](decisions/site-clocks.md)
- [Each site starts its own epochs](decisions/site-epochs.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Ingestion speed and memory](decisions/site-ingestion.md)
- [The site log's format](decisions/site-log-format.md)
- [Memory and restart of a site node](decisions/site-memory.md)
- [Steps, restarts and expiries at a site](decisions/site-steps.md)
- [The waits in which sites count](decisions/slow-site-work.md)
- [Plan versions, scopes and scheduling at a site](decisions/site-versions.md)
- [A leader with a slow disk hands over](decisions/slow-leader-disk.md)
- [Masking small counts](decisions/small-counts.md)
- [Cold builds at small sites](decisions/small-sites.md)
- [The cost of a small step](decisions/small-steps.md)
- [Paging a sorted result](decisions/sorted-pages.md)
- [Speculation: one scan instead of eleven](decisions/speculation.md)
- [Caps as a function of the count](decisions/stateless-caps.md)
- [Weekdays, tags and hours](decisions/tags.md)
- [One queue of test classes](decisions/test-queue.md)
- [Test reliability](decisions/test-reliability.md)
- [Heap limits for a step and for the replay of stored tiers](decisions/tier-memory-limits.md)
- [Independent tiers, and freshness apart from counting](decisions/tiers-and-probes.md)
- [The node transport](decisions/transport.md)
- [Filling a slow link with packet loss](decisions/lossy-links.md)
- [Probing both copies of a distant site](decisions/probe-hedging.md)
- [Counts by group, and trends](decisions/trends.md)
- [Answering after a coordinator restart while a site is off](decisions/uncertain-sites.md)
- [Values](decisions/values.md)
- [One Zstandard frame from shared parts](decisions/zstd-frames.md)
- [Accepting a loss is a statement of its own, which names it](decisions/accepting-a-loss.md)
- [Equal inputs without ids](decisions/equal-inputs.md)
- [Model tests of late requests and of `--follow`](decisions/late-request-and-follow-models.md)
- [One key for a receipt](decisions/one-receipt-key.md)
- [Only a running clock lets time pass](decisions/running-clocks.md)
- [A cell matches one grammar as a whole](decisions/whole-cell-grammars.md)
- [Fences for late requests](decisions/write-fences.md)
- [One memory account for a coordinator](decisions/memory-account.md)
- [The size of the deep plan](decisions/count-ahead-depth.md)
- [A late site is bounded like an absent one](decisions/late-sites.md)
- [Repeated counting at a site](decisions/repeated-counting.md)
- [A restart of all coordinators](decisions/restart-of-all-coordinators.md)
- [Urgency at a site and on its link](decisions/site-urgency.md)
- [A smaller tier does not wait for a larger one](decisions/tier-urgency.md)
- [Disclosure while sites are absent](decisions/absent-sites-and-disclosure.md)
- [One health signal for every call on a disk](decisions/disk-health.md)
- [A site's memory account, and the eviction of scoped tiers](decisions/site-account.md)
- [Site tokens](decisions/site-tokens.md)
- [The promises that 0.5.0 had weakened](decisions/weakened-promises.md)

## Measurements

- [Comparison with the baseline](measurements/baseline-comparison.md)
- [The baseline](measurements/baseline.md)
- [The limits of cold queries](measurements/cold-limits.md)
- [What the fixes of 0.4.0 cost on the main path](measurements/cost-of-fixes.md)
- [The independent fault check](measurements/fault-check.md)
- [The promises of 0.5.0, and what checks each](measurements/promises.md)
- [The independent check of disclosure](measurements/disclosure-check.md)
- [The independent check of operations and loading](measurements/operator-check.md)
- [The closing review of 0.5.0](measurements/closing-review.md)
- [Figures of 0.1.0](measurements/figures-0.1.0.md)
- [The full-scale runs](measurements/full-scale.md)
- [The real day on multiplied sites](measurements/multiplied-day.md)
- [The size of the code and the manual](measurements/code-size.md)
- [The cost of `ingest` against 0.4.0](measurements/ingest-cost.md)
- [The real day, and its baseline](measurements/real-day.md)
- [Many sites on one machine](measurements/scaling.md)
- [The scorecard of 0.5.0](measurements/scorecard.md)
- [The scorecard of 0.4.0](measurements/scorecard-0.4.0.md)
- [0.5.0 against 0.4.0 and the baseline](measurements/release-comparison.md)
- [Showing that each test of a wrong answer fails without its fix](measurements/section-a-tests.md)
- [Simulation sweeps](measurements/simulation.md)
- [The cost of a 10-minute batch with receipt ids](measurements/small-batch-cost.md)
- [600 small sites for 30 minutes](measurements/soak-600-sites.md)
- [Traffic baselines: Count Distribution and FDM](measurements/traffic-baselines.md)
- [Where the time goes in the real day](measurements/waits.md)
- [Real power losses at 600 sites](measurements/power-loss.md)
- [Why the system needs several machines](measurements/why-a-cluster.md)
- [What the fixes of 0.6.0 cost in loading and acknowledgements](measurements/cost-of-fixes-0.6.0.md)
- [The independent checks of 0.6.0](measurements/fault-check-0.6.0.md)
- [The limits: a wide return, a large expiry, a frozen leader and a restart](measurements/limits.md)
- [The limits on multiplied sites](measurements/multiplied-limits.md)
- [The independent fault check of the changes at the limits](measurements/fault-check-limits.md)
- [Independent checks of the engine at size, the fences, the upgrade and their fixes](measurements/fault-check-fixes.md)

[measurements/data](measurements/data) holds the reports of the runs.
