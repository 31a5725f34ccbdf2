# W631: midnight that was written in another zone gave the previous date

**Found by** the independent test of the clients, through the changelog's step for padded dates.

**How it showed.** An export wrote 2 March in Berlin as `2026-03-01T23:00:00Z`. `--date-column` stored it under 1 March with status 0, beside the copy of 0.4.0 under 2 March: 96 baskets for 48.

**Cause.** `--date-column` took the date as written, and never read the time or its offset.

**Fix.** `ShiftedMidnightCheck` computes the offset at which each cell is midnight. It refuses the column if each site has one such offset, up to daylight saving time, and that midnight
is on the next date. Python has the same rule. One date at one local time, such as `18:00+01:00`, is no evidence unless that is midnight in UTC: a single sale has the same bytes.

**Cost.** Dates that are padded with `12:00Z`, which is midnight in New Zealand, need `--time-column` with `--time-zone UTC`.

**What remains.** A column that mixes such midnights with the times of sales looks like one of sales. So does a shift between two zones other than UTC, on a single date or by a part of an hour:
refusing that too failed `test_timestamps_across_daylight_saving_have_local_dates`, whose two sales are at 23:30.

**Test.** The last section of `cell-cases.txt`, in both readers. It was written with the fix.
