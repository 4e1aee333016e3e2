"""A restore ends with the saved values, or says so, whatever its writes do to other devices."""

import device_halls
import pytest
from device_halls import trainline

from devices.test_python_devices import table

NAMES = ["A", "B", "C", "D"]


@pytest.fixture
def couple(rig):
    """Serves axes that each send their follower to twice their own position as they arrive."""
    hall, devices = device_halls.start(rig, "".join(table(it, "Axis") for it in NAMES), modules=1)
    devices.timeout = 60

    def serve(followers, rounds=False):
        axes = {}

        class Axis(trainline.Driver):
            position = trainline.Target(0.0)

            def __init__(self):
                axes[self.name] = self

            def set_position(self, to):
                yield 0.1 * (len(NAMES) - NAMES.index(self.name))  # Followers arrive first.
                self.position = round(to) if rounds else to
                if self.name in followers:
                    axes[followers[self.name]].position = 2 * to

        rig.stack.enter_context(trainline.Server(hall.cli.config, "lab", Axis))
        return devices

    return serve


def positions(*values):
    return {name: {"position": value} for name, value in zip(NAMES, values, strict=True)}


@pytest.mark.parametrize("rounding", [0, 0.25])
def test_positions_that_other_devices_move_end_as_they_were_saved(couple, rounding):
    devices = couple({"A": "B", "B": "C", "C": "D"}, rounds=True)
    devices.restore(positions(*(it + rounding for it in (3, 20, 70, 300))), move=True)
    assert devices.save() == positions(3, 20, 70, 300)


def test_positions_that_exclude_each_other_are_not_called_restored(couple):
    devices = couple({"A": "B", "B": "A"})
    with pytest.raises(ExceptionGroup) as raised:
        devices.restore(positions(3, 20, 0, 0), move=True)
    assert raised.group_contains(trainline.Unknown, match="other values keep changing it")
