# Keys that were stated after a run

A model found two faults in `fetch --as photons`, both with exit 0.

A run began with no gain, and the next experiment stated one for half the wavelength. Ten photons were counted as five. A later gain now counts only within the 2% that an import must keep (`test_a_later_gain_counts_only_a_run_of_its_own_wavelength`).

A run of 0.5.0 was counted with the default gain, although the changelog said that later keys apply. That release did not note which keys were stated, so a default cannot be told from a stated 66, nor a synthetic run from a real one. Taking today's keys would miscount those instead.
Such a run keeps its own. The changelog says so now, and `fetch` names a gain or ceiling that differs from today's (`test_a_fetch_says_if_a_run_began_with_another_gain_than_todays`). That is a warning, so the known issue stays.
