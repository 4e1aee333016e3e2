"""Open bugs of the control nodes and of event building. See the README's known issues."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from test_known_gaps_catalog import HIGH, LOW, happens, tiny
from test_known_requests import known, start_apart
from test_no_second_catalog import cut_from_the_others
from test_one_catalog import CONTROL, lose_two_disks_and_mark_the_third
from test_stale_catalog import copy_folders, put_back

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


@known("such a cut looks like the death of a machine, after which the run must finish")
def test_a_train_that_the_only_builder_stores_beyond_a_cut_is_saved(rig):
    spec = tiny(rig, storage=4, trains_per_file=256)
    hall = rig.start(spec, dark=False, apart=spec.nodes())
    beyond = ["builder-0", *HIGH]
    pairs = itertools.permutations(spec.nodes(), 2)
    across = {it for it in pairs if (it[0] in beyond) != (it[1] in beyond)}
    first = {("builder-0", node) for node in LOW}
    run = hall.record(seconds=6)
    run.await_trigger(run.first + 5)
    rig.stack.enter_context(rig.network.cuts(first))
    with faults.paused(hall, *HIGH):  # So that the builder holds some trains.
        run.await_trigger(run.first + 15)
        rig.stack.enter_context(rig.network.cuts(across - first))

    def lost():
        rows = hall.cli("ledger", run.run).lines()
        return {row["train_id"] for row in rows if row["outcome"] == "lost"}

    assert not happens(lambda: run.first + 12 in lost(), 20)


@known("a builder counts as in reach for a second after it was last heard")
def test_a_tuning_just_before_a_cut_chooses_the_hits_from_its_first_train(rig):
    hall = start_apart(rig)
    run = hall.record("--keep", "hits", seconds=8)
    run.await_trigger(run.first + 5)
    others = hall.spec.nodes("frontend", "builder", "storage")
    with ThreadPoolExecutor() as pool, rig.network.cuts(itertools.product(CONTROL, others)):
        pool.submit(hall.cli, "tune", "--hit", 0)
        time.sleep(5)
    assert run.wait(60)["filtered_by_older_tuning"] == 0


@known("a survivor's cluster keeps its ID, so a member from before it is still heard")
def test_etcd_keeps_running_when_a_disk_from_before_a_survival_comes_into_reach(rig):
    hall = rig.start(tiny(rig), dark=False, apart=CONTROL)
    with faults.paused(hall, "control-0"):
        copy_folders(hall, ["control-0"])
    faults.kill(hall, "control-1")
    hall.revive("control-1")  # As a member that the copy has never heard of.
    for _ in range(4):  # Each election begins a later term.
        with rig.network.cuts(itertools.permutations(CONTROL, 2)):
            time.sleep(1)
        hall.await_up()
    hall.record_when_ready("--trains", 50).wait()
    hall.kill_everything()
    copy_folders(hall, ["control-1"])
    put_back(hall, ["control-0"])
    lose_two_disks_and_mark_the_third(hall)
    hall.revive(*CONTROL, *LOW)
    hall.kill_everything()
    put_back(hall, ["control-1"])
    logs = [hall.folders[node] / "node.log" for node in CONTROL[:2]]
    for log in logs:
        log.unlink()
    with cut_from_the_others(rig, "control-1"):
        hall.launch(*CONTROL[:2])
        wait_for("both", lambda: all(it.exists() and "no leader" in it.read_text() for it in logs))
    assert not happens(lambda: any("etcd has ended" in it.read_text() for it in logs), 5)


@known("a train that takes longer to enter a builder than the buffer lasts wastes its link")
def test_builders_with_very_slow_links_save_nine_tenths_of_what_those_carry(rig):
    spec = rig.spec(noise=True, modules=2, frames=64, builders=6, storage=3, rate_hz=3)
    hall = rig.start(spec, dark=False, apart=spec.nodes("builder"))
    for node in spec.nodes("builder"):
        rig.stack.enter_context(rig.network.capped(node, spec.shape.train_bytes / 3))
    summary = hall.record_when_ready("--trains", 60).wait(60)
    assert summary["complete"] >= 0.9 * 60 / 1.5, (summary["partial"], summary["reasons"])
