"""Open bugs of recorded arrays, which pass through the catalog. See docs/known-issues.md."""

import subprocess

import numpy as np
from device_halls import trainline
from membership.test_maintenance import await_trains
from recording.test_known_requests import known

from devices.test_python_devices import table
from trainline_check.rig import faults

SPECTRA = table("SPECTRUM/{n}", "Spectrum", "count = 3\nrecord = true")


class Spectrum(trainline.Driver):
    poll_s = 0.1
    counts = trainline.Property(list)

    def poll(self):
        self.counts = np.random.default_rng().random(8000)


def changing_spectra(hall):
    return trainline.Server(hall.cli.config, "lab", Spectrum)


@known("a command first takes the whole catalog, with the open files' device values")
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
