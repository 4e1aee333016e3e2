# A fetch called values unknown that were on their way

**Found by** a model that checked clients' records of 0.5.0. Another model fixed it.

**How it showed.** The control nodes went away just as a `fetch` of a recording run began. Its last trains had unknown device values, although the run has them.

**Cause.** After waiting 3 s for the values, the fetch took all decided trains.

**Fix.** It leaves those trains to a later fetch.

**Test.** `test_a_fetch_calls_no_value_unknown_that_is_on_its_way_to_the_catalog`.

**Cost.** Such a fetch ends up to a second of trains sooner.
