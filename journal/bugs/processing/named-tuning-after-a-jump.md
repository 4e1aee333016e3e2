# A tuning for a named train held at once after any jump of the IDs

A model that had not written the code set a tuning for a train ten minutes ahead, and let the detector's IDs go back by 5. The next `--keep hits` run used that tuning, and dropped all 40 hits.

At every jump the catalog kept only the newest tuning, and made it hold from the start. It now does that only with those that are due.
A named train is still waited for if it had not come before the jump and lies ahead after it. The entries of 0.3.1 and older replay as before.

If the jump puts it over an hour away, the tuning still holds at once: nothing stored tells it from one that was made at a higher train rate.
So it does if no front-end saw the jump and the train was due by the old timing.

The tests are `ANamedTrainIsWaitedForIfAJumpLeavesItAhead` and the next in `tests/unit/catalog/tunings_test.cpp`.
