# The master file stated gains of another wavelength

**Found by** a model that tested release 0.4.0.

**How it showed.** Gains were imported at 1 angstrom, and a run was taken at 2. Its files for DIALS and CrystFEL stated twice the true gain.

**Cause.** Every other reader asked whether the gains fit, and this one did not.

**Fix.** `fetch` writes no such files for that run, and says why.

**Test.** `test_no_master_file_states_gains_of_another_wavelength`.
