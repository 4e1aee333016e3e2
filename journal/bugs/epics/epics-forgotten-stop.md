# A stop succeeded, and the EPICS motor made its whole move

A model that had not written the code found this, on real processes of 0.3.1. A motor with a settling time was reversed, and stopped while it stood still. It then went to the new target.

## Cause

To turn round, the motor record stops the axis itself, and sets `MIP_STOP`. In that state `do_work` answers `STOP` by stopping the axis again, but keeps `VAL`, and the retry drives there. The gateway wrote `STOP` once.

## Fix

While a stop is underway, the gateway writes `STOP` again whenever it finds the record not done or the axis moving. It watches `RCNT`, which changes as a retry begins, and a stop in a retry does end the move. The stop finishes only with `DMOV` 1 and `MOVN` 0, since the record sets `DMOV` at once in that case.

## Tests

`test_a_stop_holds_while_the_motor_turns_round`, on the imitation, which now forgets such a stop too, and on the real record.

## Cost, and what was tried

The axis may twitch between the retry and the second stop. A move that another EPICS client gives before the motor is at rest is stopped too. Writing `RBV` to `VAL` was rejected, as it is a move, and `SPMG` = Stop because a gateway that dies would leave it set.
