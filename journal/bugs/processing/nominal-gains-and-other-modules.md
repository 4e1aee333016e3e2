# One module's import changed another's nominal gain

**Found by** a model that tested release 0.4.0.

**How it showed.** Module 1 of a JUNGFRAU got gains in ADU a keV. Module 0 then counted 20 photons as 12 if `processing.adu_per_photon` was set just before, and as 15 if it was set afterwards.

**Cause.** One number served as the nominal gain and as the photons' energy. To free it for the energy, an import relabelled the stored nominal gains as imported, though they could be stale, and a later change of the key was ignored.

**Fix.** A run has both numbers where they differ (`Conversion::nominal_adu_per_photon`), and so do its files. Nominal gains stay nominal, and the relabelling is gone.

**Test.** `test_nominal_gains_follow_the_key_whenever_it_is_set`.

**Cost.** One more attribute in such a run's files. An earlier release's `open_run` does not read it.
