"""Opens a fetched run with EXtra-data: python open_run.py FOLDER"""

import sys

from extra_data import RunDirectory

run = RunDirectory(sys.argv[1])
print(f"{len(run.train_ids)} trains, from {run.train_ids[0]} to {run.train_ids[-1]}")
for source in sorted(run.detector_sources):
    _, frames = run[source, "image.data"].train_from_index(0)
    print(f"{source}: first train {frames.shape} {frames.dtype}, mean {frames.mean():.1f}")
