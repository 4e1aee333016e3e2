import fcntl
import os
import shutil
import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
pytest.register_assert_rewrite("expect")

from halls import PROFILES, Rig  # noqa: E402

from trainline_check.rig import injected  # noqa: E402

_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser):
    parser.addoption("--profile", choices=PROFILES, default="small", help="the size of the halls")


def _stop_halls_on_sigterm():
    """EXtra-data ends its forked workers with SIGTERM, and waits for ever for one that misses it.

    So they must not inherit this handler, even for a moment.
    """

    def block():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])

    def unblock():
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    def restore():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        unblock()

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.register_at_fork(before=block, after_in_parent=unblock, after_in_child=restore)


def pytest_configure(config):
    _stop_halls_on_sigterm()
    # Linux shares the processors among sessions, and each node is one. Together in a single one,
    # the workers' detectors and clients would get a twentieth of a node's share.
    if hasattr(config, "workerinput"):
        os.setsid()
    cache = tempfile.TemporaryDirectory()  # Where `fetch` lists the folders that have constants.
    os.environ["XDG_CACHE_HOME"] = cache.name
    config.add_cleanup(cache.cleanup)
    config.addinivalue_line("markers", "hall_only: needs --profile hall")
    config.addinivalue_line("markers", "alone: needs much CPU, disk or network, so no other runs")


def pytest_runtest_setup(item):
    if item.get_closest_marker("hall_only") and item.config.getoption("profile", "small") != "hall":
        pytest.skip("needs --profile hall")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    """Whatever else a test checks, each reason in its ledgers must fit the faults that it injected.

    A test that injects one without the rig says so, with trainline_check.rig.injected.
    """
    yield
    if rig := getattr(item, "funcargs", {}).get("rig"):
        assert not rig.untrue_reasons()


def _is_unlisted_skip(report):
    if not report.skipped or hasattr(report, "wasxfail"):
        return False
    allowed = Path(__file__).with_name("allowed_skips.txt").read_text().splitlines()
    return not any(reason in report.longrepr[-1] for reason in allowed)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if "TRAINLINE_ONLY_LISTED_SKIPS" in os.environ and _is_unlisted_skip(report):
        report.outcome, report.longrepr = "failed", f"not in allowed_skips.txt: {report.longrepr}"
    if report.failed:
        item.stash[_FAILED] = True
        if "rig" in getattr(item, "funcargs", {}):
            where = f"logs and history.json: {item.funcargs['rig'].folder}"
            report.sections.append(("hall", where))
    return report


@pytest.fixture(scope="session")
def inputs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("inputs")
    yield folder
    shutil.rmtree(folder)


@pytest.fixture
def rig(request, tmp_path, inputs, record_property):
    """Starts halls in `tmp_path`. Afterwards no process is left, and only a failed test's logs."""
    injected.FAULTS.clear()
    profile = PROFILES[request.config.getoption("profile", "small")]
    with ExitStack() as stack:
        if profile.needs_whole_machine:
            lock = stack.enter_context(
                open(Path(tempfile.gettempdir(), "trainline-hall.lock"), "a")
            )
            fcntl.flock(lock, fcntl.LOCK_EX)
        stack.callback(_tidy, tmp_path, request.node)
        yield (rig := Rig(profile, tmp_path, inputs, stack))
        record_property("runs", rig.summary())
        record_property("load", os.getloadavg()[0])


def _tidy(folder, test):
    if not test.stash.get(_FAILED, False):
        shutil.rmtree(folder)
        return
    for file in list(folder.rglob("*")):
        if file.is_file() and file.suffix not in (".log", ".json", ".toml"):
            file.unlink()
