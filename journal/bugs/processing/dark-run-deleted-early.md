# A dark run was deleted before it had constants

A model found this in unreleased code, with a new seed of the simulator.

**How it showed.** A raw run began while the hall's first dark run was being sealed, and the dark run was then deleted. The range of its constants never settled.

**Cause.** A deleted dark run stays in the catalog while a raw run is measured with it. Storage went on trying to make its constants from frames that were gone.

**Fix.** It stays only if it has constants.

**Test.** `ADarkRunThatIsDeletedWithoutConstantsLeavesNothingToMake` in `tests/unit/catalog/catalog_test.cpp`.
