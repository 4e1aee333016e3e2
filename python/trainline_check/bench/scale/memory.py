"""Whether memory stays within what the configuration says."""

import shutil
import time
from pathlib import Path
from statistics import fmean

from ...history import Shape
from ...rig import faults
from ...rig.processes import processes
from ...rig.spec import HallSpec
from .common import Table, megabytes_by_role, started

_RUN_S = 20
_RUNS_KEPT = 3
_ROWS = 12


def endure(data_dir: Path, minutes: float) -> None:
    """Records, follows, fetches, verifies and deletes runs, and prints each role's memory in MB."""
    spec = HallSpec(Shape(4, 32, 64, 64), builders=4, storage=4, rate_hz=20, trains_per_file=64)
    with started(spec, data_dir) as hall:
        table, began = Table(), time.monotonic()
        kept: list[int] = []
        runs = trains = unsaved = 0
        for row in range(1, _ROWS + 1):
            dark = hall.take_dark().run
            samples: list[dict[str, float]] = []
            while not samples or time.monotonic() - began < 60 * minutes * row / _ROWS:
                mode = ("offset", "photons", "raw")[runs % 3]
                run = hall.record("--processing", mode, seconds=_RUN_S)
                run.await_trigger((run.first + run.last) // 2)
                samples.append(megabytes_by_role(hall))
                totals = run.wait()
                hall.cli("verify", run.run).ok()
                shutil.rmtree(run.fetch(hall.folder / "fetched"))
                runs += 1
                trains += totals["complete"]
                unsaved += totals["partial"] + totals["lost"]
                kept.append(run.run)
                while len(kept) > _RUNS_KEPT:
                    hall.cli("run", "delete", kept.pop(0), "--yes").ok()
            kept.append(dark)
            table.add(
                {
                    "minute": round((time.monotonic() - began) / 60),
                    "runs": runs,
                    "complete": trains,
                    "not complete": unsaved,
                    **{role: fmean(sample[role] for sample in samples) for role in samples[0]},
                }
            )


def fill_buffer(data_dir: Path) -> None:
    """Overflows a front-end at full fragment size, and compares its peak memory with its buffer."""
    spec = HallSpec(Shape(1, 352, 512, 128), builders=4, storage=2, extra_toml='scene = "noise"')
    buffer_bytes = round(spec.buffer_s * spec.rate_hz) * spec.shape.fragment_bytes
    with started(spec, data_dir) as hall:
        hall.take_dark()
        run = hall.record(seconds=8)
        run.await_trigger(run.first + 20)
        faults.pause(hall, spec.buffer_s + 1, *spec.nodes("builder"))
        totals = run.wait()
        peak = next(p for p in processes() if p.pid == hall.pids["frontend-0"]).peak_bytes()
    Table().add(
        {
            "trains that overflowed": totals["lost"],
            "buffer, MB": buffer_bytes / 1e6,
            "peak resident, MB": peak / 1e6,
            "over the buffer, %": 100 * (peak / buffer_bytes - 1),
        }
    )
