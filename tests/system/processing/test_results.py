"""Results come from the tuning that was asked for, and say when modules are missing from them."""

from dataclasses import replace

import numpy as np
import pytest
import reference
import science
from device_halls import trainline
from science import ADU_PER_PHOTON, result, stored

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until

DETECTOR = "HLS_DET_AGIPD1M-1/LIVE/RESULTS"


@pytest.mark.parametrize("tuned_again", [False, True])
def test_a_tuning_applies_after_the_train_rate_is_lowered(rig, tmp_path, tuned_again):
    hall = science.start(rig, dark=True)
    hall.cli("tune", "--hit", 100 if tuned_again else 0, "--lit", 0.1).ok()
    hall.cli("down").ok()
    replace(hall.spec, rate_hz=5).write(hall.cli.config, rig.base_port)
    hall.start()

    assert hall.cli("live", "--trains", 1).one()["tuning"] == 1
    if tuned_again:
        first = hall.cli("tune", "--hit", 0).one()["from_train"]
        assert first < hall.cli("live", "--trains", 1).one()["train_id"] + 10
        sleep_until(first / 5)
    run = science.record(hall, 3, "--keep", "hits")
    assert [tuning["hit_percent"] for tuning in run["tunings"]] == [0]
    assert [row["frames"] for row in hall.cli("ledger", run["run"]).lines()] == [10] * 3
    assert list(result(science.fetch(hall, run, tmp_path / "run"), "hitPercent")) == [0] * 3


def test_results_from_fewer_modules_say_so_and_lose_no_hit(rig, tmp_path):
    toml = f'[[devices]]\nname = "{DETECTOR}"\nclass = "detector"'
    hall = science.start(rig, toml, hall_keys={"device_servers": 1})
    constants = reference.calibrate(science.true_frames(hall, science.record(hall, 8, "--dark")))
    assert hall.cli("live", "--trains", 1).one()["missing_modules"] == []
    faults.kill(hall, "frontend-0")  # The brightest.

    started, summary = hall.cli("run", "start", "--trains", 40, "--keep", "hits", "--wait").lines()
    data = science.fetch(hall, summary, tmp_path / "run")
    assert summary["partial"] == 40 and "fewer modules" in " ".join(summary["warnings"])
    assert list(result(data, "missingModules")) == [1] * 40
    trains = zip(science.true_frames(hall, started), stored(data, 1, "cellId"), strict=True)
    for train, kept in trains:
        adu, _ = reference.correct(train, constants, common_mode=True)
        lit = reference.lit(adu, ADU_PER_PHOTON)
        assert np.isin(reference.hits(lit), kept).all()
    assert summary["hits"] < sum(row["frames"] for row in hall.cli("ledger", 2).lines())

    assert hall.cli("live", "--trains", 1).one()["missing_modules"] == [0]
    assert "WITHOUT module 0" in hall.cli("live", "--trains", 1, as_json=False).ok().out
    hall.await_up(["device-server-0"])
    reply = hall.cli("call", DETECTOR, "measure", 2, "--wait")
    assert reply.code == 4 and "lack module 0" in reply.text
    detector = trainline.connect(hall.cli.config)[DETECTOR]
    detector.allowMissingModules = True
    detector.measure(2).wait()
    assert detector.meanMissingModules == detector.missingModules == "0"


def test_an_image_that_cannot_be_written_leaves_the_earlier_one(rig, tmp_path):
    hall = science.start(rig)
    hall.cli("live", "--image", image := tmp_path / "image.npy").ok()
    before = image.read_bytes()
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 8; exec "$@"', "sh"]
    assert science.begin(rig, hall, "live", "--image", image, prefix=limited).wait(60) == 1
    assert image.read_bytes() == before and not list(tmp_path.glob("*.part"))
