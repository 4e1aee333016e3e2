"""Open bugs of fetched runs in other programs. See docs/known-issues.md."""

import gain_stages as stages
import science
from extra_data.components import JUNGFRAU
from storage.test_known_survival import BrokenPromiseError, known

from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


@known("EXtra-data cannot join a module that has no frames to one that has")
def test_extra_data_goes_through_the_partial_trains_of_a_jungfrau(rig):
    detector = stages.Detector("jungfrau", 2, 2, 64, 256)
    raw = detector.read_out(detector.random.integers(0, 3000, detector.train))
    hall = stages.start(rig, "jungfrau", raw, 2)
    run = hall.cli("run", "start", "--processing", "raw").one()
    wait_for("a complete train", lambda: listed(hall, run["run"])["complete"])
    faults.kill(hall, "frontend-1")
    wait_for("a partial train", lambda: listed(hall, run["run"])["partial"])
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", run["run"])
    frames = JUNGFRAU(science.fetch(hall, run, rig.folder / "fetched"), raw=True)
    complete = len(list(frames.trains()))
    try:
        assert len(list(frames.trains(require_all=False))) > complete > 0
    except ValueError as error:
        raise BrokenPromiseError(error) from error
