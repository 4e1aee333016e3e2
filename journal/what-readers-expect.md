# Files that suit their readers' habits

## The problem

Three readers were tried on fetched runs, with their sources at hand.

| Reader | What happened |
|---|---|
| EXtra-data 1.25, `require_all=True` | 1 train of 23 was left in a run that keeps spots, with no warning. It asks for every group of every selected source, and most trains have no audited frame |
| EXtra-data, `units` | It raised for a virtual dataset. If that has no attribute, it opens the first mapped file by name, and ours is `.` |
| CrystFEL 0.13 | It refused 57 modules of 8 chips. It takes 512 groups, and counts each panel as one |

## Notes on frames

| Option | Result |
|---|---|
| Give every train a row in `spots` and `audit` | Invented rows, which every reader must know to skip |
| A source of another name under `INSTRUMENT` | `select("DETECTOR/*")` is mended, and `trains(require_all=True)` is not |
| Move them to `REDUCTION` (chosen) | Selections do not see them. European XFEL keeps its own record of reduced pulses there |

The name changed too. EXtra-data puts the file's tag in front of an auxiliary source, as in `AGIPD03@NAME`, unless the name ends with that of a real source in the same file.
So it is now `KEEP/` and the module's source. It can no longer clash with one of `[[sources]]`, and the refusal for that is gone.

No link stays at the old path. A script that reads it now fails loudly, and the changelog has the new one.

Sealed files never had the notes: `fetch` makes them from the pieces. So stored runs need nothing, but fetched folders do.
The manifest notes a `layout` for each batch, and a batch with an older one is renewed as it is after an edit of the labels. The number depends on the run, so that folders which nothing misleads are not written again.
An archive is never rewritten, so the master file's peak lists are still read from either place.

## CrystFEL's groups

Panels cannot be joined, since the seam between two chips is two pixels wide and the geometry must stay exact. Groups can go, since they only say what refinement moves together.
The file has groups by module if they fit, else groups of 64 panels, else none. By CrystFEL's source, a file with no groups and over 64 panels is read, with a complaint and without refinement.
That also held for over 64 modules without chips, which now get groups. The limits were read in the source at 1e86bdde; CrystFEL itself was not run on the new files.
