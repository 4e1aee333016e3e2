# A detector that is faster than configured

Five limits in a front-end were counts, `buffer_s` times `train_rate_hz`: the buffer, the queue from the source's thread, the trains kept for a next run, the packet sorter's open trains, and the intake's log.
A detector that sped up overflowed a buffer of 64 KB. Offers were paced by the configured rate too.

| Option | Against |
|---|---|
| Give every buffer at least 256 MiB | Small trains would wait for minutes, and the times for copies and for shedding follow from how long the buffer lasts |
| Follow the rate with no limit | A wrong trigger could use up a machine's memory |
| **Count the triggers of the last `buffer_s`, and grow up to 256 MiB** | A buffer that is larger already lasts less long at a higher rate. `status` names the wrong rate |

Two modules sent UDP to real processes, once for each row. The numbers are the trains that were not complete.

| Rate | Fault | Before | After |
|---|---|---|---|
| From 10 to 100 Hz | | 0 of 405 | 0 of 428 |
| From 10 to 500 Hz | | 27 of 2,122 | 0 of 2,136 |
| From 1 to 100 Hz | | 150 of 420 | 0 of 419 |
| From 10 to 100 Hz | A front-end pauses for 1 s | 91 of 524 | 0 of 527 |
| From 1 to 20 Hz | A builder pauses for 1 s | 4 of 104 | 0 of 104 |

**Wrong guess.** The limit was thought to be five times the rate. With no fault, twenty times lost nothing.
