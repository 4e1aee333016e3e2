"""A source cannot take a name that a run needs for something else."""

from sources.test_program_sources import start
from sources.test_sources_share_the_hall import camera


def test_a_source_cannot_make_a_run_that_keeps_spots_unreadable(rig):
    hall, _ = start(rig, "")
    hall.take_dark()
    hall.state_thresholds()
    with hall.cli.config.open("a") as config:
        config.write(camera(1, "HLS_DET_AGIPD1M-1/KEEP/0CH0:output"))
    started = hall.cli("run", "start", "--keep", "spots", "--trains", 1)
    assert started.code == 2 and "rename the source" in started.err, started
    hall.cli("run", "start", "--trains", 1).ok()
