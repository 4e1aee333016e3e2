# A lossy run was counted with the keys that the hall started with

A model that was testing the operator's tools found it.

**How it showed.** After `adu_per_photon` was changed in the file, `reload` exited 0, and the next `photons` run was counted with the old value, for good.

**Cause.** A run takes its conversion from the control node, which reads `[processing]` only as it starts. Nothing compared that with the user's file.

**Fix.** Each node shows the `[processing]` keys that its role uses in its status. A first version compared all keys everywhere, and would have refused runs after the manual's way to add a stage, which restarts only the builders. `reload` names each node and key that differs. A client asks the control nodes before it starts a `photons`, `hits` or `spots` run, and refuses if one differs. Paths are compared by their last part, since folders differ between machines.

The keys could have gone in the start request, so that the deciding node compares them. That would also cover a control node that is silent for the 0.3 s in which most others answer, and then takes the request. It was not tried.

**Cost.** One more question before such a run, and 0.3 s if a control node is silent.

**Test.** `tests/system/processing/test_changed_keys.py`.
