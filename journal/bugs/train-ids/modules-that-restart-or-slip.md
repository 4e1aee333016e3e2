# Modules that restart, start late or slip by some frames

A model that had not written the code found these with made-up JUNGFRAUs whose pixels name their trigger. In each, "complete" trains held frames of two triggers.

| How it showed | Cause | Fix |
|---|---|---|
| A module restarted in a run and then had wrong IDs. All later trains were mixed | Arrivals refuted a module only after a restart of its front-end, or if they fitted its whole leap. With a new counter, the leap includes the silence | A counter that is far behind the others' counts as a restart too |
| With no timing feed, one module's acquisition began a trigger late. The run started, and every train was mixed | Counters and timestamps that agree overruled the arrivals, though both count from the module's own start | They do so only with a feed. The start is refused |
| With even frames, a module missed one trigger, or got its IDs a frame late | Every offset was rounded to whole trains | Such a step of the timestamps begins a new stretch. It is refuted if timestamps and arrivals both show it |
| A sender numbered each burst's frames from 1, and one ID was too high by 1. Release 0.3.1 did not mix these | The right burst was dropped as a repeat, so the train after it confirmed the wrong one | Frame numbers that every burst has do not make a repeat |

## Tests

`tests/unit/frontend/same_trigger_test.cpp`, and `OnlyWithATimingFeed...` in `tests/unit/control/timekeeper_test.cpp`. `PacketHall` knew trains by their frame numbers, which made right trains look mixed once those repeat. It now counts them.

## Cost

With no feed, front-ends whose clocks differ by over three quarters of a period, and 20 ms, now hinder a start also with timestamps. Nothing tells that from a late module.

## Still open

[The check of timestamps](../../triggers.md) has since replaced these rules.

- A slip must fit a whole number of frames to a thousandth of one, so the modules' clocks must agree. With a looser fit, clocks that began a few milliseconds apart, on front-ends whose clocks differ by as much, would cost a sound module for good. The judge would have to remember each pair's earlier difference. That was not tried.
- A spurious trigger in one module, under half a period before the next real one, looks like jitter to its front-end. To catch it, every train that is off the beat would have to wait for a ruling. That was not tried either.
- A pause among one train's even frames loses that train. Reports have only a train's first timestamp, so keeping it would mix triggers whenever just one module had the gap.
