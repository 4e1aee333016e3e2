"""A hall survives what hall.survive declares, and saves no train below hall.at_least."""

import time

import expect
from disks.test_unreadable_disks import OBEYS_FILE_MODES
from halls import need_privileges
from membership.test_maintenance import await_trains
from membership.test_membership import edit

from storage.test_exposure import SECOND_MACHINE
from storage.test_salvage import crash_before_parity
from storage.test_survival import await_claim, light, on, recorded
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, sleep_until, wait_for

SOON = "[recovery]\nrepair_after_s = 2\n"
TWO_MACHINES = "any two storage machines"


def declared(key, count, domain):
    return {f"{key}.any": count, f"{key}.of": domain}


def losses_survived(hall, domain):
    return (hall.cli("status").one()["losses_survived"] or {}).get(domain)


def destroy(hall, *nodes):
    died = faults.kill(hall, *nodes)
    for node in nodes:
        hall.wipe(node)
    return died


def test_twelve_machines_lose_two_under_beam_and_two_more_after_the_repair(rig):
    spec = light(rig, modules=8, trains_per_file=16, extra_toml=SOON, **on(*range(12)))
    hall = rig.start(spec)
    runs = [recorded(hall, 40)]
    for lost, paused in [((1, 2), 3), ((0, 7), 8)]:
        runs.append(run := hall.record())
        await_trains(run, 20)
        wait_for("the claim", lambda: losses_survived(hall, "machine") == 2)
        sleep_until(destroy(hall, *(f"storage-{node}" for node in lost)) + 2.2)
        faults.pause(hall, 3, f"storage-{paused}")
        await_trains(run, 20)
        hall.cli("run", "stop").ok()
        run.wait()
        for each in runs:
            await_claim(hall, each, TWO_MACHINES)
    destroy(hall, "storage-4", "storage-5")
    for run in runs:
        expect.reads_back(hall, run)
        expect.complete(run)


def test_one_rack_of_four_goes_off_for_good_with_its_builder_and_a_control_node(rig):
    racks = [
        [f"storage-{rack}", f"storage-{rack + 4}", f"builder-{rack}", f"control-{rack}"]
        for rack in range(4)
    ]
    racks[3].pop()
    toml = "[racks]\n" + "".join(f"r{index} = {rack}\n" for index, rack in enumerate(racks))
    spec = light(
        rig,
        modules=6,
        builders=4,
        storage=8,
        trains_per_file=16,
        hall_keys=declared("survive", 1, "rack"),
        extra_toml=SOON + toml,
    )
    hall = rig.start(spec)
    runs = [recorded(hall, 40), hall.record()]
    await_trains(runs[1], 20)
    wait_for("the claim", lambda: losses_survived(hall, "rack") == 1)
    destroy(hall, *racks[0])
    await_trains(runs[1], 40)
    hall.cli("run", "stop").ok()
    runs[1].wait()
    for run in runs:
        await_claim(hall, run, "any one rack")
    destroy(hall, *racks[3])
    for run in runs:
        expect.reads_back(hall, run)
        expect.complete(run)


def test_no_train_is_saved_on_one_machine_while_the_other_pauses_if_that_is_the_floor(rig):
    spec = light(rig, hall_keys=declared("at_least", 1, "machine"), **on(0, 0, 1, 1))
    hall = rig.start(spec, dark=False)
    run = hall.record()
    await_trains(run)
    began, ended = faults.pause(hall, 4, *SECOND_MACHINE)
    await_trains(run, 20)
    hall.cli("run", "stop").ok()
    expect.reads_back(hall, run)
    expect.none_saved(run, began, ended)


def test_of_three_machines_one_alone_saves_no_train_by_default(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 2)), dark=False)
    run = hall.record()
    await_trains(run)
    died = faults.kill(hall, "storage-2", "storage-3")
    sleep_until(died + 3)
    revived = time.time()
    hall.revive("storage-2")
    await_trains(run, 20)
    hall.cli("run", "stop").ok()
    expect.reads_back(hall, run)
    expect.none_saved(run, died, revived)


def test_a_run_that_ends_below_the_floor_gives_up_its_last_trains_too(rig):
    toml = "[recovery]\npatience_s = 5"
    hall = rig.start(light(rig, builders=3, extra_toml=toml, **on(0, 0, 1, 2)), dark=False)
    run = hall.record()
    await_trains(run)
    sleep_until(faults.kill(hall, "storage-2", "storage-3") + 3)
    hall.cli("run", "stop")  # Too few storage nodes are left to confirm it.
    last = wait_for("the end", lambda: hall.cli("run", "show", run.run).one()["last_train"])
    wait_for("the last verdict", lambda: last in run.history.heard())
    assert not run.history.heard()[last].saved


def test_stored_runs_and_their_constants_are_raised_to_a_higher_aim(rig):
    hall = rig.start(light(rig, modules=1, storage=5, trains_per_file=8))
    run = recorded(hall)
    await_claim(hall, run, "any one storage node")
    edit(rig, hall, hall_keys=declared("survive", 2, "node"))
    hall.cli("reload").ok()
    await_claim(hall, run, "any two storage nodes")
    wait_for("the claim", lambda: losses_survived(hall, "node") == 2)
    assert "any two storage nodes" in hall.cli("ledger", run.run, as_json=False).text
    wait_for("a fourth copy", lambda: len(paths_in(hall.folder, "data/*/runs/*/constants00.*")) > 3)
    faults.kill(hall, "storage-0", "storage-1")
    assert "may not survive" in hall.cli("ledger", run.run, as_json=False).text
    expect.reads_back(hall, run)


def test_a_run_that_survives_two_machines_is_raised_to_a_rack_and_still_survives_them(rig):
    keys = declared("survive", 2, "machine")
    hall = rig.start(light(rig, hall_keys=keys, **on(*range(6))))
    run = recorded(hall, 5)
    hosts = list(hall.spec.hosts.values())
    racks = f"[racks]\na = {hosts[:3]}\nb = {hosts[3:]}\n"
    edit(rig, hall, hall_keys=declared("survive", 1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    wait_for("the claim", lambda: losses_survived(hall, "rack") == 1)
    expect.at_rest(hall)
    assert TWO_MACHINES in hall.cli("ledger", run.run, as_json=False).text
    with faults.paused(hall, "storage-0", "storage-3"):
        hall.cli("fetch", run.run, rig.folder / "fetched").ok()
    destroy(hall, "storage-0", "storage-1", "storage-2")
    expect.reads_back(hall, run)


def test_a_run_that_survives_a_machine_is_raised_to_more_nodes(rig):
    hall = rig.start(light(rig, **on(0, 1, 2, 3)))
    run = recorded(hall, 5)
    edit(rig, hall, hall_keys=declared("survive", 2, "node"))
    hall.cli("reload").ok()
    wait_for("the claim", lambda: losses_survived(hall, "node") == 2)
    destroy(hall, "storage-0", "storage-1")
    expect.reads_back(hall, run)


def test_doctor_says_what_an_aim_costs_and_that_three_control_nodes_fall_short_of_it(rig):
    hall = rig.configure(light(rig, modules=16, storage=10))
    said = " ".join(hall.cli("doctor", as_json=False).text.split())
    assert "Parity adds 25%" in said
    assert "Run 5 control nodes" in said


def test_doctor_and_status_say_that_changes_wait_once_half_of_the_storage_nodes_are_lost(rig):
    hall = rig.start(light(rig, **on(0, 1, 2, 0)), dark=False)
    assert "would exit with 4" in " ".join(hall.cli("doctor", as_json=False).text.split())
    recorded(hall, 5)
    destroy(hall, "storage-0", "storage-3")
    expect.warning(hall, "exit with 4", "recover --without storage-0,storage-3", timeout_s=60)
    hall.cli("recover", "--without", "storage-0,storage-3", "--yes").ok()
    hall.cli("run", "start", "--trains", 5).ok()


def test_an_adopted_train_survives_a_machines_loss_though_the_other_took_no_parity(rig):
    need_privileges()
    toml = "[recovery]\npatience_s = 5"
    floor = declared("at_least", 1, "machine")
    spec = light(
        rig,
        builders=1,
        hall_keys=floor,
        modules=4,
        trains_per_file=256,
        extra_toml=toml,
        **on(0, 0, 1, 1),
    )
    wrappers = dict.fromkeys(SECOND_MACHINE, OBEYS_FILE_MODES)
    run = crash_before_parity(hall := rig.start(spec, dark=False, wrappers=wrappers))
    for node in SECOND_MACHINE:
        (hall.folders[node] / "runs/r0001").chmod(0o555)
    hall.launch(*spec.nodes())
    expect.warning(hall, "stays open", timeout_s=60)
    assert run.last not in run.history.heard()
    for node in SECOND_MACHINE:
        (hall.folders[node] / "runs/r0001").chmod(0o755)
    wait_for("the verdicts", lambda: run.last in run.history.heard())
    faults.kill(hall, "storage-0", "storage-1")
    fetch = hall.cli("fetch", run.run, rig.folder / "fetched", "--trains", f"{run.last}:{run.last}")
    assert run.history.heard()[run.last].saved and fetch.code == 0, fetch.text
