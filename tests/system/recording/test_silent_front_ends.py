"""Control nodes that hear every builder know that no train is being stored behind their backs."""

from trainline_check.rig import faults


def test_a_run_whose_front_end_died_does_not_wait_for_a_drained_storage_node(rig):
    spec = rig.spec(modules=1, builders=2, storage=2, hall_keys={"redundancy": False})
    hall = rig.start(spec, dark=False)
    hall.cli("drain", "storage-1").ok()
    faults.kill(hall, "storage-1")
    run = hall.record(seconds=3)
    faults.kill(hall, "frontend-0")
    assert hall.cli("run", "wait", run.run, timeout_s=60).one()["state"] == "finished"
