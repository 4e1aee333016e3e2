"""A storage node that turns slow costs no train and holds up no run, and `status` names it."""

import time
from contextlib import ExitStack
from dataclasses import replace

import expect
import extra_data
import pytest

from storage.test_declared_survival import declared
from trainline_check.judge.run import judge_run
from trainline_check.rig import faults
from trainline_check.rig.limps import Limps, piece_bytes_per_s, share_bytes_per_s
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.status_watch import slow_causes, watching
from trainline_check.rig.waiting import wait_for

SLOW = "storage-1"
NAMED_WITHIN_S = 5
FINISHED_WITHIN_S = 8


@pytest.fixture
def limps(rig):
    # Pieces this large outweigh the messages that go with them, as real ones do.
    spec = rig.spec(rows=128, trains_per_file=32)
    disks = SlowDisks(rig.folder)
    hall = rig.start(spec, apart=[SLOW], wrappers={SLOW: disks.wrapper(SLOW)})
    sample = hall.record("--trains", 5)
    sample.wait()
    return Limps(hall, rig.network, disks, share_bytes_per_s(spec, sample))


@pytest.mark.parametrize(
    "limp, cause",
    [("link-75", "slow link"), ("link-25", "slow link"), ("disk-25", "slow disk")],
)
def test_a_slow_node_is_named_and_the_run_goes_round_it(limps, limp, cause):
    hall = limps.hall
    run = hall.record(seconds=9)
    run.await_trigger(run.first, plus_s=1)
    with limps.limping(SLOW, limp) as began, watching(hall.cli) as watch:
        assert run.finishes_by(run.trigger_of(run.last) + FINISHED_WITHIN_S)
    expect.complete(run)
    named = watch.named_slow(SLOW)
    assert list(named) == [cause]
    assert named[cause] - began <= NAMED_WITHIN_S
    assert not watch.blamed(besides=[SLOW])
    opens_where_it_lies(hall, run)


def test_a_flapping_link_holds_up_no_run_and_makes_few_files(limps):
    hall = limps.hall
    run = hall.record(seconds=12)
    run.await_trigger(run.first, plus_s=1)
    with limps.limping(SLOW, "flap-link"), watching(hall.cli) as watch:
        assert run.finishes_by(run.trigger_of(run.last) + FINISHED_WITHIN_S)
    expect.complete(run)
    assert not watch.blamed(besides=[SLOW])
    opens_where_it_lies(hall, run)
    usual = hall.spec.shape.modules * -(-len(run.history.ledger) // hall.spec.trains_per_file)
    assert len(hall.stored_files(run.run)) <= 2 * usual


def test_a_node_that_has_recovered_takes_its_share_again(limps):
    hall = limps.hall
    run = hall.record()
    with limps.limping(SLOW, "link-25"):
        expect.warning(hall, SLOW, "slow link")

    def takes_its_share():
        before, since = hall.cli.status()[SLOW], time.time()
        time.sleep(1)
        after = hall.cli.status()[SLOW]
        written = after["written_bytes"] - before["written_bytes"]
        due = 0.7 * limps.share_bytes_per_s * (time.time() - since)
        return written >= due and not slow_causes(after)

    hall.await_up()
    wait_for(f"{SLOW} to take its share", takes_its_share, 30)
    hall.cli("run", "stop").ok()
    expect.reads_back(hall, run)
    expect.complete(run)
    hall.cli("verify", run.run).ok()
    expect.repaired(hall, run)  # Its files are on their way back to it.


def test_a_lost_nodes_module_goes_by_turns_and_every_reader_finds_it(rig):
    spec = rig.spec(rows=128, modules=7, storage=7, trains_per_file=48, buffer_s=8)
    spec = replace(spec, hall_keys={**spec.hall_keys, **declared("survive", 1, "node")})
    left = [node for node in spec.nodes("storage") if node != SLOW]
    hall = rig.start(spec, apart=left)
    sample = hall.record("--trains", 5)
    sample.wait()
    faults.kill(hall, SLOW)
    with ExitStack() as caps:
        # Each link has time for a sixth of the train's nine pieces, but not for two modules.
        for node in left:
            caps.enter_context(rig.network.capped(node, 1.75 * piece_bytes_per_s(spec, sample)))
        run = hall.record("--trains", 3 * spec.trains_per_file)
        run.wait()
    expect.complete(run)
    assert len(hall.stored_files(run.run)) > 3 * spec.shape.modules + 3
    opens_where_it_lies(hall, run)

    exported, salvaged = hall.folder / "exported", hall.folder / "salvaged"
    hall.cli("export", run.run, exported).ok()
    hall.cli("salvage", *(hall.folders[node] for node in left), "--to", salvaged).ok()
    for folder in (exported, salvaged / f"r{run.run:04}"):
        judgement = judge_run(run.history, hall.truth, folder)
        assert judgement.pixels_checked and not judgement.violations, str(judgement)


def opens_where_it_lies(hall, run):
    """Plain h5py and EXtra-data find every train in the storage folders, once and in order."""
    expect.repaired(hall, run)
    expect.stored_pixels_right(hall, run)
    trains = list(range(run.first, run.last + 1))
    data = extra_data.DataCollection.from_paths(map(str, hall.stored_files(run.run)))
    assert data.train_ids == trains
    assert len(data.detector_sources) == hall.spec.shape.modules
    for source in data.detector_sources:
        frames = data[source, "image.data"].data_counts()
        assert list(frames.index) == trains
        assert list(dict.fromkeys(data[source, "image.data"].train_id_coordinates())) == trains
        assert set(frames) == {hall.spec.shape.frames}
