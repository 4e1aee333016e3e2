"""`trainline chaos`: a drill against a running local hall."""

import sys
from importlib.util import find_spec


def main() -> int:
    if find_spec("h5py") is None:
        print(
            f"trainline: the drill reads files with h5py, which {sys.executable} lacks."
            " Install it with `apt install python3-h5py` or `pip install h5py`.",
            file=sys.stderr,
        )
        return 1
    from .command import run

    return run()
