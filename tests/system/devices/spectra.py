"""Recorded arrays that change with every train."""

import numpy as np
from device_halls import trainline

from devices.test_python_devices import table

SPECTRA = table("SPECTRUM/{n}", "Spectrum", "count = 3\nrecord = true")


class Spectrum(trainline.Driver):
    poll_s = 0.1
    counts = trainline.Property(list)

    def poll(self):
        self.counts = np.random.default_rng().random(8000)


def changing_spectra(hall):
    return trainline.Server(hall.cli.config, "lab", Spectrum)
