# Two drains passed one check

A model that was reviewing release 0.3.1 drained both of two builders at once, and was told that each might be switched off. With two of three control nodes, the hall lost its quorum.

Each client checked that the others could carry on, and then gave its order. It now looks again after the order, and withdraws it if too few nodes stay. Of two orders the later one sees the earlier, so both may be refused, but not both accepted.
`test_two_drains_at_once_leave_a_builder` shows it.

Another model saw in the code that the second look counted a dead or paused node as one that stays, so that both drains still passed beside one. It now counts only nodes that answer (`test_two_drains_at_once_do_not_count_on_a_silent_builder`).

**Left open.** A client that is killed between its order and its second look does not withdraw it. Deciding drains in the catalog would close that.
