# An initial value was recorded as a measurement

This was known issue 1.41. `Property(293.0)` put 293 K into runs and the history before any sensor had been asked, and a `reset` kept the last reading alive.

Refusing such declarations would have broken every driver that counts with `self.polls += 1`. So the value now has two sides. The driver reads its initial value until it publishes one, and everybody else has no value until then. The simulated classes are their own hardware, and keep theirs.

`remember` of a reading that was never published does nothing. Otherwise it would store "unknown", and the next driver would lose its initial value.

A driver that only declared a constant, and never assigned it, now shows `None`. Fourteen of our own tests and both example heaters did so. `test_first_readings.py` has the test.
