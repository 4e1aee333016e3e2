# A simulated file kept its .h5 name when it ceased to be HDF5

**Found by** the simulator, with `--machines --seeds 218815`. A model traced it.

**How it showed.** A node that still had its own file of a freed range took over a leaving node's frames, and sealed that file without HDF5's index. The checker found a visible file that was not HDF5.

**Cause.** The simulator's disk was wrong, and not the hall. A real file loses its .h5 name in the same step.

**Fix.** The simulated one does too.

**Test.** `AFileThatCeasesToBeHdf5LosesThatName` shows what a real file does.
