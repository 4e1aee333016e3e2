# A node hung for ever when the system refused it a thread

A model found this while it looked for the crashes that a tester had seen under a limit on address space. At 4 of 16 limits from 130 to 900 MB, a storage or control node neither worked nor ended, and ignored SIGTERM. So nothing restarted it.

A pool of workers starts its threads in its constructor. When a later one was refused, the earlier ones were joined, but only the destructor would have told them to stop. Each thread's own stop request now does that, so the node exits with 1 and the reason. `refused_thread_test.cpp` shows it.

No SIGSEGV was seen, in about 70 starts of the four roles with limits from 60 MB up, or with the limit lowered just after the start. Nodes that ran short exited with 1.
