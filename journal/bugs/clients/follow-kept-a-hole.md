# A followed folder kept a hole after a stall of storage

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** Storage paused for 20 s during `fetch --follow`. For 3 minutes `open_run` ended at the stall, although later files were there.

**Cause.** A batch is given up after 12 s, and was tried again only when its short files were joined.

**Fix.** It is tried again as soon as a later batch has come whole, and after each further failure once twice as many have.

**Test.** `test_a_followed_folder_goes_on_after_a_stall_of_storage`.

**Wrong guess.** That a second try has at least the trains of the first. With other nodes away it lacked some, and the fetch ended rather than replace the fuller files, as a model that tested it found. A try now replaces them only if it is whole.

**Rejected.** Never giving up while following. Two storage nodes that stay dead would have held up the tables of all later trains.

**Cost.** Each try at trains that stay out of reach holds the tables back for up to 12 s.
