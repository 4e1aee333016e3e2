# Negative gains were imported without gain stages

A model that was testing the operator's tools found it.

**How it showed.** Gains of -66 were imported with no complaint.

**Cause.** The check of the sign came after the return for detectors with one stage.

**Fix.** It comes before.

**Test.** `test_changed_keys.py::test_negative_gains_are_refused_without_gain_stages_too`.
