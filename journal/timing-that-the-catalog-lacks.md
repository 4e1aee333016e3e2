# Trains lost or mistimed while the catalog had an old timing

Models that had not written the code found the first four. The model that fixed them found the fifth by reading, and then showed it on real processes. It saw the sixth once in a soak.
The tests are in `tests/system/test_udp_timing_changes.py` and `tests/unit/control/timekeeper_test.cpp`.

## A rate that changed while the control nodes were down

Trains were lost once they were `buffer_s` from the catalog's times, which nobody could correct. A front-end now also takes a train that is about as far off as the run's last.
Builders no longer refuse a detector's own ID for being 5 s early: that limit is for IDs that come from a clock.
A new pace, and small delays that add up to 0.25 s, are reported like a pause, so that the catalog has them before it takes the verdicts.

The first version saved the trains of a slower rate with times that were 1.1 s off. Each train had moved the anchor a little, and none of the moves was remembered. They are now within about 0.25 s, as long as 16 reports cover the outage.

## A pause that ended while they were down

The catalog had put the next train off by a minute, so front-ends and builders took all later ones for too early. They are now handed on as above.
Verdicts wait until the catalog has the pause's end.

Another model, checking the manual against this, found that the first train after the pause was still lost every time, as an overload. The test asks only for some train of the stretch.
That train waited for all of `buffer_s`, and then it and those behind it were one more than the buffer holds. They now go after three quarters of it. `tests/unit/frontend/unnoted_pause_test.cpp` counts every train.

## A short pause with no timestamps

The first trains after it got their verdicts before three had shown the new time. A train that is suddenly over 50 ms late now waits until the next ones have caught up, the catalog has its time,
a builder asks for it, or a quarter of `buffer_s` has passed. That wait is the cost. At a low rate it is too short, and a longer one would use up the buffer that a builder's crash needs.

## Clocks that stepped ahead by over a minute

The sweeper took the trains that now seemed overdue for those of an outage, and the new anchor was taken for a jump. While trains come far later than the catalog says, nothing beyond the newest is now decided.
A front-end that has not itself waited for a minute reports the step like a pause, and the catalog follows it if the IDs go on where the run had got to.

An anchor that the catalog already has is no longer shifted by its front-end's present skew, and one that lies in the future is ignored.
A second step of the only front-end's clock can still shift times or end the run. An anchor would have to say by which setting of the clock it was taken, and the reports have no room for that.

## A few trains between two pauses

If the IDs counted on, the catalog ended a pause only after half a buffer of trains. Fewer were lost if the next pause outlasted the buffer. A silence after them now ends the first pause too.

## A pause that one wrong module ended

One module's IDs went 30 ahead during a pause. A run that started just then began 3 s late, and seven trains were lost as a control node died too.
The likely cause is that this module reported first, and silent ones have no say. A minority now ends a pause only once its IDs are believed, which takes at most a quarter of `buffer_s`. Only the unit test has repeated it.

## Not fixed: `draining` before a pause is announced

A client goes by the catalog and its clock, and the catalog learns of a pause 0.7 s late. Showing `recording` until then would make the state wrong at the end of every other run.

## Not fixed: a start that takes over `buffer_s`

The run's first train is in the log, and has been announced, before any front-end hears of it. By then its frames are gone. Only a start in two steps would help, which is another protocol.
