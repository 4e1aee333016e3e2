# A storage node owed itself 8 bytes for ever

**Found by** the simulator, with `--machines --seeds 1079748` at release 0.6.0.

**How it showed.** Each repair pass of one node took 2 s, so its scrubbing never ended. It waited that long for its own copy of each ledger, and then asked another node.

**Cause.** A piece was asked for twice. Beside the beam a piece is offered in steps, and the second request began those again, just as the last 8 bytes were pulled. The sender had taken them back, and sent nothing.
The receiver counted them as owed, and grants nothing to a sender that is silent while it owes. The transfer never timed out, because its sender went on offering other pieces.

**Fix.** An offer that is shorter than the one before it restarts the transfer, with no grants outstanding.

**Test.** `ASenderThatBeginsAgainOwesNoBytesThatItHasTakenBack` plays the seed's messages.

**Rejected.** To cancel a transfer that is pulled beyond its end. A builder's late pulls of a withdrawn piece look the same, and would cost it a retry.
