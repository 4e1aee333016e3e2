"""What a release said of a hall's runs and fetched from it, and what a later one owes to that."""

import hashlib
import json
import re

import numpy as np
from disks.test_salvage import datasets

# These follow the hall's present state, or are sentences for people.
_MAY_CHANGE = re.compile(r"archive.*|warnings|delays")


def moved(path):
    """Up to 0.6.0, the notes on frames lay under INSTRUMENT."""
    path, count = re.subn(r"(\w+-1)/KEEP/(\d+CH0):output", r"KEEP/\1/DET/\2:xtdf", path)
    return path.replace("INSTRUMENT", "REDUCTION") if count else path


def digests(folder):
    """Of each dataset in a fetched folder, but for the lists of a file's groups."""
    found = {}
    for path in [*folder.rglob("*.h5"), *folder.glob("*.nxs")]:
        name = path.relative_to(folder)
        for key, value in datasets(folder, str(name)).items():
            if isinstance(key, tuple) and "dataSources" not in key[1]:
                found[f"{name}/{moved(key[1])}"] = _digest(np.asarray(value))
    return found


def _digest(array):
    content = repr(array.tolist()).encode() if array.dtype.hasobject else array.tobytes()
    return f"{array.dtype} {array.shape} {hashlib.sha256(content).hexdigest()[:16]}"


def account(hall, scratch):
    """Each run is fetched to a folder in `scratch`."""
    runs = {}
    for run in (it["run"] for it in hall.cli("run", "list").lines()):
        shown = hall.cli("run", "show", run).one()
        runs[str(run)] = {
            "shown": {key: it for key, it in shown.items() if not _MAY_CHANGE.fullmatch(key)},
            "ledger": hall.cli("ledger", run).lines(),
        }
        if not shown["dark"]:
            hall.cli("fetch", run, folder := scratch / f"r{run:04}").ok()
            runs[str(run)]["fetched"] = digests(folder)
    return runs


def write(folder, facts):
    (folder / "account.json").write_text(json.dumps(facts))


def read(folder):
    return json.loads((folder / "account.json").read_text())


def differences(then, now, where=""):
    """A release may add fields and datasets."""
    if isinstance(then, dict) and isinstance(now, dict):
        pairs = [(key, it, now.get(key, "absent")) for key, it in then.items()]
    elif isinstance(then, list) and isinstance(now, list) and len(then) == len(now):
        pairs = list(zip(range(len(then)), then, now, strict=True))
    else:
        return [] if then == now else [f"{where} was {then}, and is {now}"]
    return [it for key, old, new in pairs for it in differences(old, new, f"{where}/{key}")]
