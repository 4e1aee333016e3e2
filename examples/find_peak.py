"""Scans the sample through the beam, and moves it to the peak: python find_peak.py CONFIG"""

import sys

import trainline

hall = trainline.connect(sys.argv[1])
motor, detector = hall["HLS_EXP_SAMPLE/MOTOR/X"], hall["HLS_DET_AGIPD1M-1/LIVE/RESULTS"]
run, rates = hall.start_run(), {}
for position in range(-3, 6):
    motor.move(position)
    detector.measure(8).wait()
    rates[position] = detector.meanHitRate
motor.move(max(rates, key=lambda position: rates[position]))
hall.stop_run()
print(f"Run {run.wait().number}: the sample is at {motor.actualPosition} mm. Hit rates: {rates}")
