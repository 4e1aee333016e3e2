# A dark run that missed its last exposure time

`test_a_dark_run_takes_only_frames_of_its_last_exposure_time` failed once on a busy machine. It lengthens the exposure after 20 trains or a few more.
That time it was after 25, and the dark run was not put in use.

The manual says that a dark run uses the trains with its last exposure time. For a detector with one gain, storage read only the first 32 trains, and took the last of *those*.
So a change after train 24 left under 8 trains. One after train 32 gave offsets for the old time, and `photons` runs were then refused. The test had about 0.3 s to spare, which any load can take.

| Option | Result |
|---|---|
| Have the test change it at a fixed train | Not done. The manual would stay untrue |
| Use the last 32 trains | Not built. It changes the offsets of every long dark run |
| **Read the module's last train too, and begin again if the exposure differs** | Chosen. It costs one more piece, and nothing if the source states no exposure |

The test now also makes the change after 32 trains, which failed before the fix.

## Races in the tests nearby

- The simulated detector took a new exposure time and a new scene in two steps. A frame between them had the long exposure and no dark current, which would make a dark run look lit. This was found by reading.
- A test of spots assumed that two kills, two tunings and a restart fit into a run of 8 s. On a starved machine the second tuning came four trains after its end. The test now stops the run itself.

## What was suspected and is steady

Synthetic frames depend on the train ID, and so on the clock. These figures come from the NumPy models, for random IDs.

| Check | Limit | Seen |
|---|---|---|
| Audited frames of 960, for two million first trains | 87 to 105 | 91 to 101 |
| Of 200 | 45 to 55 | 48 to 52 |
| Spots in 6,079 true hits | At least 16 | At least 27 |
| In 4,121 blanks | Under 12 | 0 |
| The error of the noise map, in 63 dark runs | 6% | Up to 4.7% |

`test_decisions_equal_the_models_while_builders_die_and_settings_change` allows no `tuning in doubt`. A builder that hears no control node for 0.7 s rightly gives that reason, so such a stall would fail it. None was seen.
