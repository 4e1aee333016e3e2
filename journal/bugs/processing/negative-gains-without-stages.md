# Negative gains were refused without gain stages

A model that was testing the operator's tools saw that gains of -66 were imported with no complaint, and a fix refused them. A model that reviewed it found that this was the bug.

**How it showed.** A detector with one stage whose signal falls with light could no longer import its gains. Before, its photons were counted right.

**Cause.** The check took the nominal sign, which only a detector with gain stages has. Without them, either sign can be true.

**Fix.** The refusal is undone, and the manual says when a gain is negative. It was in no release.

**Test.** `test_changed_keys.py::test_a_detector_whose_signal_falls_with_light_has_negative_gains`.
