# Trains and values that a stream lost

Models that were testing found these.

| Showed as | Cause | Fix |
|---|---|---|
| A worker that closed or was killed after `poll` had returned `None` took a train with it | A train was taken before the program came for it | It is taken only then, at the cost of a round trip, or after 15 s, so that it is not skipped. `close` gives such a train back, and waits up to 1 s for the dealer to agree |
| A deleted run's waiting trains were neither taken nor skipped | The dealer dropped what the catalog no longer had | It remembers each run's end, and counts them |
| A fast clock gave `None` for device values, and a slow one held trains until others were skipped | The wait for values went by the worker's clock | It goes by the hall's. That estimate now fades, so that it follows a clock that is set |
| `values` lacked a device's properties until its server had answered | Only the server knows them | Those that `record` lists are there from the start. For such a device, any other name gives `None` |

Tests: `tests/system/test_stream_accounts.py`.

Two remain, and no fix was written for them. If a worker is killed or cut off after it has taken a train, the dealer cannot tell whether its program had collected that, so counting it as
skipped would be as wrong as counting it as taken. And two dealers that each hear only some workers can give one train twice. Ending that needs either a
write to the catalog for each train, or a group that stands still while any worker is silent.
