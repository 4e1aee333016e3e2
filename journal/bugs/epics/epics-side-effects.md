# A target that outlived a stop, a part that replaced its array, and an old label

A model that had not written the code saw each of these once. Another repeated them on a real IOC, the first with the real motor record. The tests are in `tests/system/test_epics_side_effects.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Another EPICS client gave a target while `SPMG` was Pause. A `stop` finished, and at Go the motor set off for that target | The record has begun no move, so `STOP` only sets `DMOV` and leaves `VAL` | If the motor rests away from its target under Stop or Pause, the stop writes its position to `VAL` and `DVAL`, once |
| A write of 9 to `W.[0]` finished, and the array 1, 2, 3, 4 had become 9 alone. One to `W.[2]` ended as `unknown` | The IOC applies such a filter only to reads | The write fails, unless the filter selects all that the array has |
| A text kept a state's old label after `ZNAM` had been changed | The IOC posts that only to monitors that ask for changes of properties | The monitor of an enumeration that is read as text asks for them |

The tests' imitation of the motor record had dropped such a target, and now keeps it as the real one does. The first fix wrote only `VAL`. It passed on the imitation, but the real record still moved, since it had kept `DVAL`.
While `SET` is Set, a stop leaves `VAL` alone, since a write would redefine the position.
A third model found that comparing lengths let a write to `W.[2]` of an empty array through, to become its first element. A first index above 0 is now always refused.
Reading an array, changing one element and writing it all back was not built: it would undo another client's write in between.

A stop takes one more read, and a few under Stop or Pause. A write to a PV with a filter takes two.
