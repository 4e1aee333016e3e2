# A stop waited for a stalled disk

A model that had not written the code found this, on real processes of 0.3.1. With the device server's writes stalled, a stop never reached its driver, and the motor ran on.

## Cause

The stop's mark was written before the stop was queued, on the thread that delivers all messages. A write that is not synced was thought never to wait. The device's own thread could also be stuck in an earlier write, such as a remembered position.

## Fix

One thread does all of the devices' writing, and sends each answer after the writes that it relies on. A device waits for its writes as before, but no longer than 0.1 s once a stop has arrived.

## Tests

`test_a_stop_reaches_its_driver_while_the_disk_takes_no_write`.

## Cost, and what was tried

Each answer passes through one more thread. At first the stop's answer still waited for the disk, and so was `unknown` in a long stall. After a second, the mark now goes to etcd instead, which the next life reads as it starts (`test_stops_without_a_disk.py`). A crash during the stall loses that stop's line in the history. Shared memory would be simpler, but a restarted container has none of it. Answering with no mark would let a held-up move outlive a confirmed stop by way of a crash. Refusing all moves from before each restart would avoid the mark, but also refuse every move that is given while a server restarts.
