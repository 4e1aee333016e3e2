# Slips in a geometry file's masks stopped runs, or masked too much

A model that was testing the operator's tools found it.

**How it showed.** `no_index = True`, a masking key after the panels, or one given twice stopped even dark runs. A bad region with `pannel` masked every panel.

**Cause.** The masking keys went through the checks of the keys that place pixels, and a bad region's keys were not checked.

**Fix.** A mask that has no effect is named, and the run goes on. `true` and `false` are read in any case. A region with an unknown key masks nothing.

**Test.** `GeometryFile.NamesAMaskThatHasNoEffectAndGoesOn`.
