# One start of 0.4.0 on an upgraded hall made the control nodes abort for good

A model that was testing the operator's tools found it, and another fixed it.

**How it showed.** 0.4.0 refused the upgraded hall, and said to run the newer release. That one's control nodes then aborted at every start.

**Cause.** A control node appends a barrier before it has read the log. So 0.4.0 left an entry of its own format behind the newer ones, which was taken for a broken invariant.

**Fix.** Such an entry is counted, and changes nothing. Its writer exits at the first newer entry, so it never read its own, and confirmed nothing.

**Test.** `Format2.WhatAnEarlierReleaseAddsToAnUpgradedLogCountsForNothing`.
