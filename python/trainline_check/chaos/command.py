"""Asks, runs the drill, and prints a verdict on each promise."""

import argparse
import json
import signal
import sys
from contextlib import ExitStack, closing
from pathlib import Path

from ..judge.ledger import judge_ledger, judge_numbers
from ..judge.promises import Promise, Violation
from ..rig.client import Client, CommandError
from ..rig.hall import Hall
from .attach import UnfitError, attach, read_settings
from .counters import CounterWatch, counter_names
from .steps import RUN_S, Step, judge_step, steps_for, strike

_FAILED, _USAGE, _REFUSED = 1, 2, 3


def run() -> int:
    parser = argparse.ArgumentParser(prog="trainline chaos")
    parser.add_argument("program", type=Path)
    parser.add_argument("config", type=Path)
    for flag in ("--json", "--yes", "--keep"):
        parser.add_argument(flag, action="store_true")
    options = parser.parse_args()
    # An interruption unwinds the stack, which wakes a paused node and restarts a killed one.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)

    try:
        hall = attach(Client(options.config, options.program))
        steps = steps_for(hall)
        if not options.yes and not _confirmed(len(steps)):
            return _complain(_USAGE, "nothing was done; pass --yes to start without the question")
        with closing(hall):
            verdicts = _drill(hall, steps)
    except UnfitError as error:
        return _complain(_REFUSED, str(error))
    except (CommandError, OSError) as error:
        return _complain(_FAILED, f"the drill could not finish: {error}")
    except KeyboardInterrupt:
        return _complain(_FAILED, "the drill was interrupted; its runs are kept")

    broken = any(verdicts.values())
    if not broken and not options.keep:
        for recording in hall.recordings:
            hall.cli("run", "delete", recording.run, "--yes").ok()
    _report(verdicts, options.json)
    return _FAILED if broken else 0


def _confirmed(steps: int) -> bool:
    print(
        f"The drill records {steps} runs of {RUN_S} s, and kills or pauses one node in each."
        " Nobody else should use the hall meanwhile. Go on? [y/N] ",
        end="",
        file=sys.stderr,
        flush=True,
    )
    return sys.stdin.readline().strip().lower() in ("y", "yes")


def _drill(hall: Hall, steps: list[Step]) -> dict[Promise, list[str]]:
    """The evidence against each promise that was put to the test."""
    counters = counter_names(read_settings(hall.cli.config))
    violations: list[Violation] = []
    with ExitStack() as stack:
        watch = stack.enter_context(closing(CounterWatch(hall.cli, counters))) if counters else None
        for number, step in enumerate(steps, 1):
            print(f"[{number}/{len(steps)}] {step}: ", end="", file=sys.stderr, flush=True)
            try:
                recording, victim = strike(hall, step)
            except CommandError as error:
                if error.code == _REFUSED and not hall.recordings:
                    raise UnfitError(str(error)) from error
                raise
            violations += judge_step(hall, recording, victim)
            summary = "run {run} has {complete} complete, {partial} partial, {lost} lost"
            print(f"{victim}; {summary.format_map(recording.wait())}", file=sys.stderr)
        violations += watch.judge() if watch else ()

    # The later faults must not have changed the earlier runs.
    for recording in hall.recordings:
        recording.read_ledger()
        violations += judge_ledger(recording.history)
    violations += judge_numbers(hall.cli.history)
    tested = [promise for promise in Promise if counters or promise is not Promise.DEVICES]
    distinct = list(dict.fromkeys(violations))
    return {promise: [v.evidence for v in distinct if v.promise is promise] for promise in tested}


def _report(verdicts: dict[Promise, list[str]], as_json: bool) -> None:
    for promise in Promise:
        evidence = verdicts.get(promise, [])
        verdict = "not tested" if promise not in verdicts else "broken" if evidence else "held"
        if as_json:
            line = {"promise": promise.name.lower(), "verdict": verdict, "evidence": evidence}
            print(json.dumps(line))
        else:
            print(f"{verdict.upper():<11}{promise.value}", *evidence[:5], sep="\n" + " " * 13)


def _complain(code: int, message: str) -> int:
    print(f"trainline: {message}", file=sys.stderr)
    return code
