"""Scans a motor against the detector with bluesky, and prints each step's trains.

Usage: scan.py CONFIG MOTOR
"""

import sys

from bluesky import RunEngine
from bluesky.plans import scan

import trainline
from trainline.bluesky import Detector, Motor

hall = trainline.connect(sys.argv[1])
motor = Motor(hall[sys.argv[2]], name="x")
detector = Detector(hall, trains=3)
RunEngine()(scan([detector], motor, -1, 1, 5), {"event": [lambda _, event: print(event["data"])]})
print(detector.run)
