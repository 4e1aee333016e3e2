"""Keys that have been stated since replace the defaults of a run of an earlier release."""

import shutil
from dataclasses import replace

import numpy as np
import pytest
from device_halls import trainline
from stored_halls import ARCHIVES, RUN, spec_in


def gain(adu_per_photon):
    return f"[processing]\nadu_per_photon = {adu_per_photon}\n"


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0"])
def test_an_old_run_is_counted_with_the_gain_that_was_stated_since(rig, version):
    shutil.unpack_archive(ARCHIVES / f"{version}.tar.xz", folder := rig.folder / "hall")
    hall = rig.start(spec_in(folder), dark=False)
    new_run = hall.record("--trains", 1).wait()["run"]

    def light(run, adu_per_photon, *options):
        replace(hall.spec, extra_toml=gain(adu_per_photon)).write(hall.cli.config, rig.base_port)
        into = rig.folder / f"{run}-{adu_per_photon}-{len(options)}"
        notes = hall.cli("fetch", run, into, *options).one().get("notes")
        fetched = trainline.open_run(into)
        frames = [fetched.frames(train, calibrated=True) for train in fetched.trains]
        return np.nansum(np.abs(frames)), str(notes)

    for options in [(), ("--as", "photons")]:
        stated, notes = light(RUN, 33, *options)
        assert stated > 1.5 * light(RUN, 66, *options)[0]
        # It has stated 66.
        assert light(new_run, 33, *options)[0] == light(new_run, 66, *options)[0]
        assert "replace any defaults" in notes
