# The simulator expected a run to finish below its floor

**Found by** the simulator, with `--machines --seeds 306181`. A model traced it.

**How it showed.** Of three racks, one had been lost for good, and a fault that was never mended took a second. The run did not finish within 60 s.

**Cause.** The scenario was wrong. It took three running nodes for one to spare, though the floor was a rack. Below the floor, trains are promised to wait.

**Fix.** Such a fault is mended as soon as the running nodes cannot meet the floor. The run must then still finish with no loss.
