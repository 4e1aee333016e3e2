"""Shows a fetched scan's position and hit rate by train ID: python open_scan.py FOLDER"""

import sys

from extra_data import RunDirectory

run = RunDirectory(sys.argv[1])
position = run["HLS_EXP_SAMPLE/MOTOR/X", "actualPosition"].ndarray()
rate = run["HLS_DAQ/RESULTS/0:output", "results.hitRate"].ndarray()
print(f"{'TRAIN':>11}  {'X (mm)':>6}  HIT RATE")
for train, x, hits in list(zip(run.train_ids, position, rate, strict=True))[::5]:
    print(f"{train}  {x:6.2f}  {hits:8.0%}")
