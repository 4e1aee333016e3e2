# Old runs kept their defaults after the real values had been stated

**Found by** a model (known issue 2.113).

**How it showed.** A lossless run of 0.5.0 or earlier was counted with 66 ADU a photon, although the configuration had since been given the detector's gain. The ceiling, pixel size and orientation were kept likewise.

**Cause.** Such a run does not note which keys were stated, and looked like a newer one that had stated them all.

**Fix.** A new run says that it notes them (`RunSettings::notes_unstated`). In any other, `fetch` replaces each default for which today's configuration states another value, if the detector has the same name and shape. A gain also needs the same wavelength. Counts that a `photons` run stored stay, and so do the archive's frames.

**Rejected.** With no new field, a new run that had stated `orientation = "euxfel"` would have been mirrored by a later change of the key.

**What no program can tell.** An old run that stated the default, or was of the synthetic detector, looks the same. So `fetch` says that it has replaced defaults when it counts or describes such a run. A configuration with the old values gives the old result.

**Found in review,** by another model. A JUNGFRAU had no default orientation, so its stated `"euxfel"` was mirrored by today's `"psi"`. A synthetic run took the keys of a detector that sends its own train IDs. A plain `fetch` changed the files' gain with no note. All three are fixed.

**Cost.** One more field in a run's record.

**Tests.** `test_stored_defaults.py` and `later_keys_test.cpp`.
