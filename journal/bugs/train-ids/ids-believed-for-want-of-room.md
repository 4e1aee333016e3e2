# Wrong train IDs were believed when the buffer was full

A model that had not written the code found it, in a soak of real processes with a detector whose pixels name their trigger.

**How it showed.** One module's IDs went off by one while another front-end had been down for 3 s, or while storage was paused.
Two to four trains were saved with two triggers' frames, 14 times of 14, although all control nodes were up.

**Cause.** Trains that wait for a ruling on their IDs used only the room that the buffer left. With none, `IdCheck::release` believed them at once.

**Fix.** They wait for the ruling, or a quarter of `buffer_s`, whatever the buffer holds.

**Test.** `tests/unit/frontend/id_check_test.cpp`. On real processes, no train was mixed in 7 further tries.

**Cost.** For that short time a front-end can hold those trains on top of its buffer: a quarter of a buffer, or a whole one if it is catching up after a pause.
