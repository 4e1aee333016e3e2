# A full disk crashed `fetch` and Python

Found by a model that tested 0.3.1's readers. If the disk filled under a table, `pixels.h5` or a master file, the process died of SIGSEGV at its exit. Python raised a bare `RuntimeError` first.

When a close fails, libhdf5 1.10 has freed the object but keeps its ID, and closes it again at exit. So it now writes through a driver that never reports a failure to it.
The driver keeps the first error, which is thrown once the file is closed, and `fetch` reports it as any other failure.

Not chosen: to build the file in memory, since a long run's device values may not fit; or to turn off libhdf5's exit handler, which would leave the freed objects' IDs in a Python that lives on.

Test: `test_a_disk_that_fills_at_any_point_is_a_failure_and_no_crash`. No cost was measured.
