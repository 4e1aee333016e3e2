"""Judges one finished run as a whole."""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from ..history import RunHistory
from .files import judge_files
from .ledger import judge_ledger
from .pixels import judge_pixels
from .promises import Violation
from .truth import Truth


@dataclass(frozen=True)
class Judgement:
    violations: list[Violation]
    pixels_checked: int

    def __str__(self) -> str:
        shown = [str(violation) for violation in self.violations[:10]]
        return "\n".join([f"{len(self.violations)} violations", *shown])


def judge_run(
    run: RunHistory, truth: Truth, fetched: Path, paths: Iterable[Path] | None = None
) -> Judgement:
    """Judges the files in `fetched`, or else `paths` with the offsets in `fetched`."""
    files, violations = judge_files(run, fetched.glob("*.h5") if paths is None else paths)
    pixels, wrong = judge_pixels(run, files, truth, fetched / "calibration" / "offset.h5")
    return Judgement([*judge_ledger(run), *violations, *wrong], pixels)
