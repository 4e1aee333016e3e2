"""Other people's measured files, which the repository does not hold (tests/README.md)."""

import os
from pathlib import Path

import pytest


def find_measured(checkout):
    """The folder that TRAINLINE_MEASURED names, or else one that lies beside the checkout."""
    if named := os.environ.get("TRAINLINE_MEASURED"):
        return Path(named)
    for depth in ("*", "*/*"):
        for folder in sorted(checkout.parent.glob(depth + "/diffraction")):
            if (folder.parent / "jungfrau.h5").is_file():
                return folder.parent
    return None


MEASURED = find_measured(Path(__file__).resolve().parents[2])
needs_measured = pytest.mark.skipif(MEASURED is None, reason="needs TRAINLINE_MEASURED")
