"""Open bugs of Python, Bluesky and fetched runs. See the README's known issues."""

from device_halls import trainline
from extra_data import RunDirectory
from test_known_gaps_catalog import tiny
from test_known_requests import known
from test_true_reading import LAB, Lab


@known("a run's integers are stored as floats unless it has one that needs more")
def test_a_large_integer_stays_exact_when_runs_are_joined(rig, tmp_path):
    hall = rig.start(tiny(rig, extra_toml=LAB), dark=False)
    with trainline.Server(hall.cli.config, "lab", Lab):
        connection, runs = trainline.connect(hall.cli.config), []
        for stamp in (1, 2**60 + 1):
            connection["LAB"].stamp = stamp
            runs.append(RunDirectory(connection.start_run(20).wait().fetch(tmp_path / str(stamp))))
    first, second = runs
    assert int(second["LAB", "stamp"].ndarray()[-1]) == stamp
    assert int(first.union(second)["LAB", "stamp"].ndarray()[-1]) == stamp
