"""The version is written in CMakeLists.txt and in pyproject.toml."""

import subprocess
import tomllib
from pathlib import Path

from device_halls import trainline

from trainline_check.rig.client import default_program


def test_the_program_and_the_python_package_have_one_version():
    version = subprocess.check_output([default_program(), "--version"], text=True).split()[1]
    package = tomllib.loads((Path(__file__).parents[3] / "pyproject.toml").read_text())
    assert trainline.__version__ == package["project"]["version"] == version
