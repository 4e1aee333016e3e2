# Photons of an unknown energy, and a deleted import that came back

The model that wrote the fixes in [constants-that-do-not-fit.md](constants-that-do-not-fit.md) listed both as their limits. The tests are in `tests/system/test_outdated_constants.py`.

## With no wavelength

`fetch --as photons` counted with the default gain, although a `photons` run was refused. The run's note that its gains do not fit was set only for another wavelength.
It is now also set if the gains need one and there is none, so streams and `open_run` refuse too. Runs of earlier releases have no such note, and read as before.

## After a deletion

An import could be deleted while earlier constants were chosen, since only the constants in use were looked at. A later dark run with its parts could then come into use.
A deletion now marks every such run, and they are never used again. Deletions in an earlier release's log mark nothing, so an upgrade changes no constants.

Refusing those deletions was considered. It would stop a script that deletes the oldest runs first. Refusing only the later steps could leave two runs that each forbid the other's deletion.

The cost: a dark run that is under way while one of its sources is deleted is wasted, unless it replaces all of that one's parts.

## `--keep hits` was refused with it

A model found this by rerunning older cases. Admission read the run's new note as gains of another wavelength, so with nominal gains and no wavelength it refused `--keep hits`, which 0.3.1 took.
It now compares wavelengths only if there is one. The run keeps its note, so no reader counts its photons. The test is `test_hits_are_kept_by_nominal_gains_with_no_wavelength`.
