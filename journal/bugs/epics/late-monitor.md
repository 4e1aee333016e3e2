# A late monitor left a value that the record no longer held

**Found by** CI, where `test_a_write_is_applied_only_if_the_record_took_it` failed once under load. A model traced it.
A record was sent 50 and another at once put 10 into it, which posts no monitor. The reply rightly said that it held 10, but the property stayed at 50.

**Cause.** The IOC sends monitors on another thread than its answers to reads. The gateway took a read's value only if no monitor event had come meanwhile,
on the guess that such an event was newer. It can be older.

**Fix.** If the two still disagree after 0.1 s, or a write did not hold, the gateway subscribes anew. That drops the old events and begins with the present value.
Letting the read win instead would have undone a real change that came just after it. It costs one more round trip in those cases.

**Wrong guess.** The new probes and connections of the gateway were suspected first, but 0.3.1 has the same bug.

**Test.** `test_a_late_monitor_leaves_no_value_that_the_record_has_silently_replaced` puts the IOC on one core. It failed 3 times of 3 on 0.3.1.
