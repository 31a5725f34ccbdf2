# W56: a clock reading of 0.3.0 misdated batches after the upgrade

**Found by** the independent test of the operator's tools.

**How it showed.** Under 0.3.0, a primary first started 300 days ahead and was corrected. After the upgrade, with three right clocks, each undated batch was dated 300 days ahead.

**Cause.** Since [W43](w43-corrected-clocks.md), a confirmed reading is a floor for dates, and every stored reading counted as confirmed. 0.3.0 also stored unconfirmed ones.

**Fix.** Version 2 of the file `clock` holds only confirmed readings. A reading of version 1 still detects a jump, but is no floor and is not sent to the other copy.

**Cost.** After the upgrade, a site has no floor until it has heard a coordinator, as in 0.3.0.

**Tests.** `AutomaticWindowTest.wrongReadingOfAnEarlierReleaseMisdatesNoBatch` and, against ignoring the file, `readingOfAnEarlierReleaseStillDetectsAJump`.
