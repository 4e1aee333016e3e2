# Frames from the wrong side of a jump back

A model that had not written the code found both, with real halls.

**How it showed.** The IDs went back by less than `buffer_s`. A run that began soon after stored the frames from before the jump as its first trains.
And a module that had missed some trains before the jump filled them with frames from after it.

**Cause.** A train went to any run that had its ID within `buffer_s` of its arrival.

**Fix.** The front-end notes when the IDs went back, and from where. A train whose ID was given twice goes only to a run that began on its own side of that moment.
A module that missed the jump, or whose front-end restarted, learns of it from the others, in the ruling on its IDs.

**Wrong guesses.** Rulings first passed on jumps of the others' earlier stretches too, which hid the present one at 100 Hz. Letting a module's own word win instead broke the case in which it had seen only part of the jump.
And the coordinator could go by the module that had missed the jump, take it for a pause, and let the run go on. It now prefers one that saw it.

**Considered.** Dropping all repeated IDs is simpler, but costs the new run its first trains.

**Tests.** The last two of `tests/system/test_udp_id_offsets.py`.

**Cost.** One more ID in each report and ruling.
