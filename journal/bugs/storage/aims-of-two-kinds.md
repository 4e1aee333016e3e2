# Runs were not raised to an aim of another kind

**Found by** a model that tested declared survival.

**How it showed.** After a change from two machines to one rack, or from one machine to two nodes, stored runs stayed as they were, with no warning. Constants that runs of both floors used could all lie in one rack.

**Cause.** A layout was made for one tolerance, and tolerances of different kinds do not rank.

**Fix.** A placement's protection lists *further aims*: the run's own, the hall's, and for constants those of all their users. A layout is made as before, and then gets rows of parity on the emptiest domains until each further aim is met.
A row makes up for itself wherever it lies, so that undoes no other aim. Constants get further copies likewise. Claims, warnings, drains and the leave to delete go by all the aims.

**Tests.** `LayoutsAndConstantsMeetAimsOfSeveralKindsAtOnce`, the two tests of raised runs in `test_declared_survival.py`, and `test_constants_that_lie_in_one_rack_spread_before_a_run_must_survive_it`.

**Rejected.** One tolerance with the greater number and the larger kind. Two racks cannot survive the loss of two.

**Cost.** The parity, and a stored field that 0.5.0 cannot read. A run that is recording at the change meets the new aim range by range, as they are sealed. A train still has at most 128 rows, and no further aim is claimed at that limit.
