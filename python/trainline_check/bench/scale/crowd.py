"""What a hall costs only because it has many nodes."""

import time
from pathlib import Path

from ...history import OUTCOMES, Shape
from ...rig.spec import HallSpec
from ..usage import UsageMeter, role_of
from .common import Table, started


def crowd(data_dir: Path, modules: int, builders: int, storage: int, seconds: float) -> None:
    """Counts the cores that an idle hall uses. Then it records tiny trains, and counts the bytes
    of their ledger on all storage nodes."""
    with started(HallSpec(Shape(modules, 1, 32, 64), builders, storage), data_dir) as hall:
        hall.take_dark(10)
        with UsageMeter(hall.pids, every_s=2 * seconds) as meter:
            time.sleep(seconds)
        cores = {role: usage.cpu_s / seconds for role, usage in meter.totals(role_of).items()}
        Table.show([{"idle cores": sum(cores.values()), **cores}])

        run = hall.record(seconds=seconds)
        totals = run.wait(seconds + 120)
        trains = {outcome: totals[outcome] for outcome in OUTCOMES}
        ledger_bytes = sum(
            path.stat().st_size
            for node in hall.spec.nodes("storage")
            for path in hall.folders[node].glob(f"**/r{run.run:04}/**/*ledger*")
        )
        Table.show([{**trains, "ledger bytes a train": ledger_bytes // sum(trains.values())}])
