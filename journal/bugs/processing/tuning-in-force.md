# Runs that used another tuning than the one shown

Models that had not written the code found this by testing release 0.3.1.

## How it showed

`--keep hits` threw wanted frames away, with no warning, in five cases: 64 changes were scheduled with `--from`; a client's clock was ahead; a change was made while the detector was stopped; the detector's counter was reset; changes came faster than trains.

## Cause

The catalog kept 64 tunings, even if that dropped the one in force. A change was turned into a train ID once, by the client's clock and a map of IDs that could move later. Each had to begin after the last.

## Fix

Only tunings that are over are forgotten. The client goes by the hall's time. The catalog knows which first trains users have named. Other tunings may share a train, and move with the map of IDs between runs. New fields of the commands turn these rules on, so older logs give the same catalog as before.

## Tests

`tests/unit/catalog/tunings_test.cpp` and `tests/system/test_requests.py`.

## Cost and what is left

The list can grow by an hour of scheduled changes. During a run a change keeps the train that was announced, so after a pause of the detector it can come a second of trains late.

## A change that could not reach the builders

With the control nodes cut off from the rest, `tune` exited with 0, and the builders went on discarding frames by the older tuning. No protocol can tell a builder that nobody reaches. It could keep all frames whenever it hears no control node, but a run that is sized for its hits would then overload storage in every outage, and lose whole trains.

So `tune` now asks a control node first whether the run's builders are in reach, and is refused if not. After the change it waits until they report it, and otherwise ends as unknown. `tests/system/test_cut_off_control.py` shows the refusal. During a run, `tune` takes up to 0.2 s longer. A cut that begins in the second before a change can still make it late. The run then counts those trains, and `tune` exits with 4 if the cut lasts 5 s.

At first `tune` asked only the control node that it followed. Another model cut one of three off from the builders and front-ends, and 6 changes of 15 were refused. Now all are asked, and the word of any one is enough. The test is in the same file.
