# A builder's second pause could hold a storage node's memory for 5 s

A model saw `test_a_paused_builder_does_not_hold_all_of_a_storage_nodes_memory` fail once in nine runs. In the fifth pause a train took 5.24 s, which is the time after which any stalled transfer is dropped.

A silent sender lost its memory only once until it had sent a whole piece, so that a very slow link gets through. A builder that got no piece through between two pauses thus kept it in the second. The exemption now holds only while it sends a piece that was evicted before.

The cause was found by reading, and `DoesSoAgainIfItFallsSilentWithOtherPieces` shows it. That it was the cause of that one failure is likely, and not proved.
A time limit on the exemption was rejected, since a link can be slower than any limit.

The cost: on a very slow link to a node that is short of memory, each new batch of pieces starts twice. The unit test of the slow link offered new pieces for its second try; it now offers the same ones, as a builder does.
