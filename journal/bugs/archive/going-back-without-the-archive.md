# Going back to an older release left freed runs unreadable

A model that was testing the operator's tools found it.

**How it showed.** After a `fetch` into the archive had renewed a freed run's labels, release 0.4.0 could not read that run, although all that the manual named had been put back.

**Cause.** The manual's snapshot left out the archive, whose files the new release writes in its own format. An old program cannot be taught that format.

**Fix.** The upgrade steps name the archive.

**Test.** None: only the manual changed.
