# One slow name held up all others

A model that was testing release 0.5.0 found it (known issue 2.80).

**How it showed.** While look-ups of a dead machine's name got no answer, `run stop` and `fetch` reached no node, and `status` took 10 s.

**Cause.** Asio runs a loop's look-ups in turn on one thread, and waits for it as the loop ends. The calls between control nodes' etcd members had the same flaw, and their look-ups were outside their timeouts.

**Fix.** `net/name_lookup.h` gives each look-up a thread for which nobody waits. Both callers use it.

**Test.** `test_a_name_that_no_server_answers_for_does_not_keep_a_client_from_the_other_nodes`.

**Cost.** A short-lived thread for each look-up.

## `up`, `down` and downloads

A model found by reading that these still waited (known issue 2.109). `std::async` waits for its thread as the future is destroyed, and downloads looked names up before their timeout began.
Once `up` has found a node of its own, it gives the other names 2 s, and treats the rest as it does names that do not resolve. It waits for all only if it has found none, or must know whether a hall runs before it makes secrets.
The tests are in `test_command_patience.py`.
