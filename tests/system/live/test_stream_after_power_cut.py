"""A stream that is open outlasts a catalog that loses its last, unconfirmed changes."""

import science
from device_halls import trainline

from trainline_check.rig import faults


def test_a_stream_goes_on_after_a_power_cut_that_takes_the_control_disks(rig):
    hall = science.start(rig, dark=True, modules=1, frames=4)
    with trainline.connect(hall.cli.config).stream(max_lag=60) as stream:
        hall.record_when_ready("--trains", 3).wait()
        assert stream.poll(60) is not None
        with faults.paused(hall, *hall.spec.nodes("storage")):
            assert hall.cli("run", "edit", 1, "--sample", "never copied").code == 4
            hall.kill_everything()
        for node in hall.spec.nodes("control"):
            hall.wipe(node)
        hall.revive(*hall.spec.nodes())
        assert "never copied" not in hall.cli("run", "show", 1).ok().out

        run = hall.record_when_ready("--trains", 5)
        trains = iter(lambda: stream.poll(60), None)
        assert any(train.id >= run.first for train in trains)
