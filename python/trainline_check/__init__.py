"""An independent check of Trainline's promises.

It shares no code with the system, and sees only the command line and the files.

- `rig` starts halls, injects faults and records what clients are told.
- `judge` holds that record, and the files, against each promise.
- `bench` measures a recording. `chaos` is the drill behind `trainline chaos`.
"""
