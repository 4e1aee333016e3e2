"""A spare machine stands in for a front-end whose own is cut off."""

import subprocess
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import expect
from halls import need_privileges

from trainline_check.rig import injected
from trainline_check.rig.network import HOME, Network
from trainline_check.rig.waiting import wait_for

VICTIM = "frontend-1"


@contextmanager
def module_sent_to(address, port):
    """As the facility does it. The emulator runs on this host."""
    rule = f"udp dport {port} ip daddr set {address}"
    chain = f"chain leaving {{ type route hook output priority -300 ; {rule} ; }}"
    subprocess.run(f"nft table ip moved {{ {chain} ; }}".split(), check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "moved"], check=True)


def test_a_spare_stands_in_and_the_old_machine_is_turned_away_until_the_release(rig, tmp_path):
    need_privileges()
    network = Network([VICTIM, "spare"])
    rig.stack.callback(network.close)
    own, spare = network.addresses[VICTIM], network.addresses["spare"]
    calls, hook = tmp_path / "calls", tmp_path / "redirect"
    calls.touch()
    hook.write_text(f'#!/bin/sh\necho "$@" >> {calls}\n')
    hook.chmod(0o755)
    spec = rig.spec(modules=3, extra_toml=f'[spares]\nhosts = ["{spare}"]\nredirect = "{hook}"\n')
    spec = replace(rig.with_udp(spec), hosts=dict.fromkeys(spec.nodes(), HOME) | {VICTIM: own})
    hall = rig.start(spec, dark=False, wrappers={VICTIM: network.prefix(VICTIM)})
    argv = [*network.prefix("spare"), *hall.cli.argv("spare", as_json=False)]
    process = rig.stack.enter_context(subprocess.Popen(argv, env=hall.cli.env))
    rig.stack.callback(process.terminate)
    rig.emulate(hall)
    hall.take_dark()

    def await_trains(seconds):
        wanted = len(run.history.heard()) + seconds * spec.rate_hz
        wait_for("more verdicts", lambda: len(run.history.heard()) >= wanted)

    run = hall.record()
    await_trains(1)
    injected.ended(VICTIM)
    with ExitStack() as redirection:
        with network.cuts([(VICTIM, None), (None, VICTIM)]):
            cut_at = time.time()
            wait_for("the hook", calls.read_text, every_s=0.02)
            redirection.enter_context(module_sent_to(spare, rig.base_port + 1))
            await_trains(4)
        expect.warning(hall, "another host in its file is calling", timeout_s=30)
        expect.warning(hall, f"{spare} stands in for {VICTIM}")
        assert hall.cli.status()[VICTIM]["data_dir"].endswith(spare)
        hall.cli("restart", "--rolling", VICTIM).ok()
        await_trains(2)
        hall.cli("run", "stop").ok()
        expect.reads_back(hall, run)
    expect.complete(run, run.triggered_between(cut_at + spec.buffer_s + 2, time.time()))

    hall.cli("spare", "--release", VICTIM).ok()
    wait_for("the hook", lambda: calls.read_text() == f"1 {spare}\n1 {own}\n")
    hall.await_up()
    assert hall.cli("spare", "--release", VICTIM).code == 3
    expect.flawless(hall, hall.record_when_ready("--trains", round(spec.rate_hz)))
