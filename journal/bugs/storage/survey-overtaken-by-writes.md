# A survey was overtaken by writes

**Not mended.** `simulate --blocks --seeds 7401435` has one storage node, no redundancy, a patience of 2 s and a disk that takes 10 s for each job.

The builders gave a block up while its pieces were being written. The coordinator's survey listed two of the five modules, and its answer came 10 s later. By then the other three were on disk too, but the block was called lost. No client had been told that it was saved. Its pieces stay on disk, and the verdict names their node.

Refusing old surveys would leave a run on such a disk open for as long as it is slow. The node would have to say that writes to the range were under way as it listed.
