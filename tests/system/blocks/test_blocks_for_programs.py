"""Programs that hand in or take trains see nothing of the blocks in which those travel."""

import time

import science
from device_halls import trainline
from sources.instrument import TOML, XGM, expect_all_in, record

from trainline_check.rig.waiting import wait_for

SIZES = {"modules": 2, "frames": 1, "builders": 2, "rate_hz": 250, "buffer_s": 8}


def test_sources_in_blocks_are_read_back_train_by_train(rig, tmp_path):
    hall = rig.start(rig.spec(extra_toml=TOML, trains_per_file=128, **SIZES), dark=False)
    run = record(trainline.connect(hall.cli.config, timeout=30), 200)
    folder = run.fetch(tmp_path / "run")
    expect_all_in(folder, run)
    assert sum(it.read_bytes().count(b"TLRECORD") for it in folder.glob("*-DA03-*")) < 100
    assert [row.outcome for row in run.source_ledgers()[XGM]] == ["stored"] * 200
    assert not run.verify()


def test_the_rest_of_a_workers_block_goes_to_another_or_is_skipped(rig):
    hall = science.start(rig, dark=True, **SIZES)
    client = trainline.connect(hall.cli.config, timeout=30)
    staying, leaving = (client.stream("pair", max_lag=60) for _ in range(2))
    slow = client.stream(max_lag=2)
    run = client.start_run(64)
    first = slow.poll(30)
    got = [leaving.poll(30).id for _ in range(3)]
    leaving.close()
    got += [staying.poll(30).id for _ in range(61)]
    assert sorted(got) == list(range(run.first_train, run.last_train + 1))
    assert staying.unconfirmed == 0

    run.wait()
    time.sleep(2)
    assert first and slow.poll(0.5) is None
    wait_for("the others to count as skipped", lambda: (slow.taken, slow.skipped) == (1, 63))


def test_a_run_of_many_files_opens_whole(rig, tmp_path):
    hall = rig.start(rig.spec(trains_per_file=8, **SIZES), dark=False)
    run = trainline.connect(hall.cli.config, timeout=30).start_run(8 * 36 + 3).wait()
    opened = trainline.open_run(run.fetch(tmp_path / "run"))
    assert list(opened.trains) == [row.train_id for row in run.ledger() if row.outcome != "lost"]
    for train in opened.trains[-20:]:
        assert (opened.frames(train, [0])[:, 0] == hall.truth.frames(0, [train], False)[0]).all()
