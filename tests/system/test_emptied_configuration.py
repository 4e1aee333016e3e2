"""An editor that saves the configuration leaves it empty for a moment."""

import pytest
import science
from device_halls import trainline
from test_lasting_clients import SMALL


def test_no_run_starts_without_its_geometry_while_the_file_is_empty(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    hall = science.start(rig, geometry, dark=True, **SMALL)
    connection, text = trainline.connect(hall.cli.config), hall.cli.config.read_text()
    hall.cli.config.write_text("")
    try:
        with pytest.raises(trainline.Invalid, match="being saved"):
            connection.start_run(2)
    finally:
        hall.cli.config.write_text(text)
    assert list(connection.start_run(2).wait().fetch(tmp_path / "out").glob("*.nxs"))
