"""Draw each train's time from trigger to saved, from what `bench/remote --history` kept."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from ..history import Row


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/plot", description=__doc__)
    parser.add_argument("history", type=Path, help="its last run is drawn")
    parser.add_argument("image", type=Path, help="the suffix gives the format")
    parser.add_argument("--faults", type=Path, help="lines of a Unix time and what happened then")
    options = parser.parse_args()

    run = json.loads(options.history.read_text())["runs"][-1]
    began = run["started"]["first_trigger_at"]
    rows = [Row(**row) for following in run["followings"] for row in following["rows"]]
    first_heard = {row.train_id: row for row in reversed(rows)}.values()

    figure = Figure(figsize=(9, 3.6), layout="constrained")
    axes = figure.subplots()
    for outcome, style in {"complete": "C0.", "partial": "C1^", "lost": "C3x"}.items():
        these = [row for row in first_heard if row.outcome == outcome]
        triggers = [row.triggered_at - began for row in these]
        waits = [row.latency_s for row in these]
        axes.plot(triggers, waits, style, markersize=4, label=f"{len(these):,} {outcome}")
    top = 1.8 * max(row.latency_s for row in first_heard)
    for line in options.faults.read_text().splitlines() if options.faults else []:
        when, what = line.split(maxsplit=1)
        at = float(when) - began
        axes.axvline(at, color="0.7", linewidth=0.8, zorder=0)
        axes.text(at, 0.98 * top, what, rotation=90, ha="right", va="top", size=8, parse_math=False)
    axes.set(xlabel="Trigger (s into the run)", ylabel="Trigger to verdict (s)", ylim=(0, top))
    axes.legend(loc="lower right", ncols=3, frameon=False)
    figure.savefig(options.image, dpi=110)


if __name__ == "__main__":
    main()
