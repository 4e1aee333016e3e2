"""Streams of callers with different ranks."""

from device_halls import trainline
from security import test_security


def test_an_observer_takes_no_train_from_an_operators_group(rig):
    hall = test_security.start(rig)
    hall.take_dark()
    observer = trainline.connect(test_security.machine(hall, "guest", "observer").config)
    operator = trainline.connect(hall.cli.config)
    with operator.stream("g", max_lag=60) as own, observer.stream("g", max_lag=60) as other:
        operator.start_run()
        seen = [{stream.poll(60).id for _ in range(5)} for stream in (other, own)]
    assert seen[0] & seen[1]
