# A stream gave the last seconds' trains again

**Found by** a model that checked clients' records of 0.5.0 against the promises. Another model fixed it.

**How it showed.** One control node's link was capped at 20 kB/s for some seconds. As it recovered, a lone worker got up to 95 trains a second time, and `taken` fell.

**Cause.** That node became the dealer again before the worker's newer wishes had reached it. A new dealer does not wait for workers that are silent, and all were. So its own old copy of the group's state got the highest term.

**Fix.** A dealer deals only once a worker has accepted its term, and so has shown its copy.

**Test.** `ADealerThatHearsNoWorkerDoesNotGoOnFromItsOwnOldState`, in which 20 trains were dealt 39 times before.

**Cost.** None that a worker sees, since a dealer that hears nobody has nobody to deal to.
