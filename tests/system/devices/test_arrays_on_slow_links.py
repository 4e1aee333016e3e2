"""Recorded arrays pass through the catalog, and keep nobody from it."""

import subprocess

from membership.test_maintenance import await_trains

from devices.spectra import SPECTRA, changing_spectra
from trainline_check.rig import faults


def test_a_client_on_a_slow_link_can_change_a_run_that_records_arrays(rig):
    sizes = {"modules": 1, "frames": 4, "builders": 2, "storage": 2, "trains_per_file": 256}
    spec = rig.spec(extra_toml=SPECTRA, hall_keys={"device_servers": 1}, **sizes)
    hall = rig.start(spec, dark=False, apart=[far := "builder-1"])
    faults.kill(hall, far)  # The client has that host's link to itself.
    edit = [*rig.network.prefix(far), *hall.cli.argv("run", "edit", 1, "--sample", "far")]
    with changing_spectra(hall), rig.network.capped(far, 500_000):
        run = hall.record_when_ready()
        for _ in range(3):  # One can come just as a file has been sealed.
            await_trains(run, 40)
            reply = subprocess.run(edit, capture_output=True, text=True, timeout=120)
            assert reply.returncode == 0, reply.stderr


def test_a_node_on_a_slow_link_catches_up_with_a_large_catalog(rig):
    sizes = {"modules": 1, "frames": 4, "builders": 2, "storage": 2, "trains_per_file": 256}
    spec = rig.spec(extra_toml=SPECTRA, hall_keys={"device_servers": 1}, **sizes)
    hall = rig.start(spec, dark=False, apart=[far := "builder-1"])
    faults.kill(hall, far)
    with changing_spectra(hall):
        run = hall.record_when_ready()
        await_trains(run, 60)
        with rig.network.capped(far, 3_500_000):  # Less than twice what the arrays take.
            hall.launch(far)
            hall.await_up([far])
            hall.cli("run", "stop").ok()
            run.wait()
