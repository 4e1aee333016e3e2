"""What `up` does when its terminal goes."""

import signal
import subprocess

from catalog.small_halls import record, tiny


def test_up_under_nohup_outlasts_a_hang_up(rig):
    hall = rig.configure(tiny(rig))
    argv, quiet = ["nohup", *hall.cli.argv("up")], subprocess.DEVNULL
    up = subprocess.Popen(argv, stdin=quiet, stdout=quiet, stderr=quiet, env=hall.cli.env)
    rig.stack.enter_context(up)
    rig.stack.callback(up.kill)
    hall.await_up()
    up.send_signal(signal.SIGHUP)
    record(hall)
    assert up.poll() is None
    up.terminate()
    up.wait(30)
