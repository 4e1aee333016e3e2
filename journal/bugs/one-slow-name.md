# One slow name held up all others

A model that was testing release 0.5.0 found it (known issue 2.80).

**How it showed.** While look-ups of a dead machine's name got no answer, `run stop` and `fetch` reached no node, and `status` took 10 s.

**Cause.** Asio runs a loop's look-ups in turn on one thread, and waits for it as the loop ends. The calls between control nodes' etcd members had the same flaw, and their look-ups were outside their timeouts.

**Fix.** `net/name_lookup.h` gives each look-up a thread for which nobody waits. Both callers use it.

**Test.** `test_a_name_that_no_server_answers_for_does_not_keep_a_client_from_the_other_nodes`.

**Cost.** A short-lived thread for each look-up.
