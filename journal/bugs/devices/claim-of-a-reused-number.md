# A dead server kept its devices while another had its process number

**Found by** a model, when a test of the upgrade failed once on a crowded machine. Another model traced it by reading, and fixed it.

**How it showed.** A device server on a restored folder was refused: "device-server-0 already drives HLS/MOTOR".

**Cause.** The stored claim was of the same boot, so its holder was looked up by its number. Threads take such numbers too, and a third of them were in use. For a thread `pidfd_open` fails with another error than for a free number, which counted as alive.

**Wrong guess.** That this was all. The test failed again in CI, with the stored claim's number, which a whole process must have had then.

**Fix.** That error counts as ended. So does a process whose open files can be listed, and include no server's lock. It costs one such listing.

**Test.** `HasEndedIfAThreadHasItsNumberNow`, and `IsOutlivedOnlyWithProof`.

**Left open.** Another user's process with that number still counts, unless the server runs as root. `disown` ends that.
