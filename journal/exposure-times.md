# Pedestals and exposure times

A tester took a dark run at 10 µs, and then a `photons` run in the dark at 1 ms. Its made-up dark current was stored as 2 photons in every pixel, with no word.
Every packet states the time: slsDetectorPackage calls the field the "real time exposure time in 100ns".

| Option | |
|---|---|
| Compare the front-ends' reports when a run starts | Misses a change during a run, and photons that are counted later from files |
| Put the time in each verdict | A verdict that is rebuilt from pieces would lack it, and `open_run` has no catalog |
| Carry it with each frame, like the gain mode, and keep it in the constants | **In use.** 4 bytes a frame on the wire, and in a piece's index if it is stated |

`GainMode` already went everywhere that constants are chosen, so the time became a field of it, and no source needed new plumbing. Frames of another time then take the path of frames of a mode with no constants.
Pieces and constants with no stated time have the bytes that they had.

Each part of the pedestals has its own time, since the three stages come from three dark runs. The other design was one time for a mode, with a dark run dropping the pedestals of other times.
That would destroy two stages' pedestals on a slip of the hand.

Files of pedestals state no time. Believing them for any would leave the bug in place for all who import. So they get the time that the detector last sent, as imported gains get the present wavelength.
A wrong guess costs a refusal and a second import.

The time is measured by the detector, so two times fit within 2 steps or 1%. That tolerance is a guess, and has not been tried on hardware.

The tests are in `tests/system/processing/test_exposure_times.py`.
