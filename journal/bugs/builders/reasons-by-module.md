# One reason for modules with different causes

A model that had not written the code found it.

**How it showed.** A train that lacked one module for a dead front-end and another for a second cause gave only the first, for both.
The system tests' judge also accepted `overload` with no evidence at all.

**Cause.** A builder kept only the first reason that it heard, and the sweeper asked only the first missing module's front-end.

**Fix.** Both collect a cause for each module (`ModuleCauses`). If they differ, the verdict's detail says which modules each covers. No format changed.
With no injected fault, the judge now accepts `overload` only if other trains were queueing, or within `buffer_s` of a run's ends, where they may be another run's.

**Tests.** `tests/system/test_reasons_by_module.py`.

**Still open.** A lost train has one reason, and a run's summary counts a partial train under its first.
A builder that was only slow used to be said to have died or fallen silent. All that a front-end sees is that it did not answer, and the reason now says that.

**Cost.** Some dozens of bytes in the verdict of such a train.
