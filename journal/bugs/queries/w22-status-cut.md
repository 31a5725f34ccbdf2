# W22: `status` showed a cut that was not durable

Found by the independent test of 0.3.0 (`status_shows_cut_that_is_not_durable`). With a full disk, queries failed, `status` showed their
cut, and a restart took it back.

`CutPublisher` raises its cut before the write, which is right for the minimum of later queries: a write that failed may still have
reached the log. `status` read the same field. It now reads a second cut, which rises when the store confirms, and `cutAgeMs` follows that.
The other readers of the first cut (executions, watches, growth and tier statistics) use it as a minimum and publish before they answer.

The confirmation runs on the event loop before the answer is released. With two independent callbacks, a client could have received an
answer and then a lower status.

Cost: one more task on the loop for each publication. Test: `MonotonicCutTest.statusShowsNoCutThatTheDiskHasRefused`.
