# Overloaded disks now and then save far less than they can

**Open**, as known issue 2.127. **Found by** a model, as it ran the script of an earlier bug again before 0.6.0.

**How it shows.** Two modules, two builders, and three storage nodes whose disks write 1.8 MB/s and need 2.6, by the tests' `slow_disk` shim. A run has 200 trains.
Most runs take 30 s, which is 96% of the disks. At a load of 70 to 110, 3 of 35 on ddd767c6 had not ended after 90 s, and three more took 39 to 42 s. On 588b6861, 3 of 10 had not ended, so the last fixes did not bring it in.

**What is known.** One such run was looked at. It had 90 complete trains and none lost, and two nodes were `stalled`. Both builders kept parking the pieces of one storage node after another, "which lagged behind the others", and a front-end offered copies.
So the disks' time probably goes into pieces that are moved or stored twice. That was not traced.

**A wrong guess.** The script had passed once before, which was taken to show that the earlier bug was gone.

No fix was tried, and there is no test: it shows only by chance, and an expected failure must fail every time.
