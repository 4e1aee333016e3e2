# A dead server kept its devices while a thread had its process number

**Found by** a model, when a test of the upgrade failed once on a crowded machine. Another model traced it by reading, and fixed it.

**How it showed.** A device server on a restored folder was refused: "device-server-0 already drives HLS/MOTOR".

**Cause.** The stored claim was of the same boot, so its holder was looked up by its number. Threads take such numbers too, and a third of them were in use. For a thread `pidfd_open` fails with another error than for a free number, which counted as alive.
The failed run's logs were not kept, so this cause is inferred.

**Fix.** That error counts as ended. It costs nothing.

**Test.** `HasEndedIfAThreadHasItsNumberNow`.

**Left open.** A whole process with that number still counts, since claims hold no start time. `disown` ends that.
