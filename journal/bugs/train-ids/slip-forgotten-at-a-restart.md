# A restarted front-end forgot a slip for the trains that it had read already

`test_a_module_that_has_slipped_stays_out_after_its_front_end_restarts` failed once on a busy machine, with mixed triggers. The cause was found by reading.

A restarted front-end learns from the catalog that its module has slipped. It can read buffered packets before the catalog comes, and each train's evidence is made as it is read.
So those trains claimed no slip, and passed by their arrivals. The recalled slip now marks the waiting trains after the newest verdict, if frames are identified by their counter. Marking all of them, in every mode, failed in the simulator. No test forces that order yet.
