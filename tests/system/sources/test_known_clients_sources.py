"""Open bugs of further sources. See docs/known-issues.md."""

import pytest
from extra_data import RunDirectory

from sources.test_program_sources import start
from sources.test_sources_share_the_hall import camera


class KnownBugError(Exception):
    """No other failure is an expected one."""


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownBugError, strict=True)


@known("a source may have the name under which a module's decisions are stored")
def test_a_source_cannot_make_a_run_that_keeps_spots_unreadable(rig):
    name = "HLS_DET_AGIPD1M-1/KEEP/0CH0:output"
    hall, connection = start(rig, "")
    hall.take_dark()
    hall.state_thresholds()
    with hall.cli.config.open("a") as config:
        config.write(camera(1, name))
    started = hall.cli("run", "start", "--keep", "spots", "--trains", 1)
    if started.code == 2:
        return
    run = connection.run(started.ok().one()["run"])
    with connection.source(name) as source:
        source.send(run.first_train, {"data.pixels": [1]})
    folder = run.wait().fetch(rig.folder / "out")
    try:
        RunDirectory(folder)
    except ValueError as error:
        raise KnownBugError from error
