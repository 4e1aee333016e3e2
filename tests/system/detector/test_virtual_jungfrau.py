"""PSI's virtual JUNGFRAU, from slsDetectorPackage 9.2. SLS_PROGRAMS names the folder it is in."""

import os
import socket
import subprocess
from pathlib import Path

import expect
import numpy as np
import pytest
from device_halls import trainline
from halls import await_train_ids, need_privileges

from trainline_check.rig.waiting import wait_for

PROGRAMS = Path(os.environ.get("SLS_PROGRAMS", ""))
FIRST_PORT = 1952  # Each module's server takes two.
pytestmark = pytest.mark.skipif("SLS_PROGRAMS" not in os.environ, reason="needs SLS_PROGRAMS")


def pattern():
    """Each packet's pixels count its number from 1, and the gain stage goes by the column."""
    stage_bits = np.select([np.arange(1024) < 300, np.arange(1024) < 600], [0, 0x4000], 0xC000)
    return ((np.arange(512) // 4 + 1)[:, None] | stage_bits).astype("u2")


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.mark.parametrize(
    ("modules", "ports", "rows", "frames", "layout"),
    [
        (1, 1, 512, 1, []),
        (2, 1, 512, 4, []),
        (2, 2, 512, 1, []),
        (4, 2, 256, 1, ["detsize 2048 1024"]),
    ],
)
def test_it_is_recorded_unchanged(rig, tmp_path, modules, ports, rows, frames, layout):
    need_privileges()  # So this is a network namespace of the test's own.
    keys = {
        "gain_stages": "jungfrau",
        "udp_train_id": "frame_number",
        "trust_frame_counter": True,
    } | ({"udp_second_port": rig.base_port + 1} if ports > 1 else {})
    spec = rig.spec(synthetic=True, modules=modules, frames=frames, rows=rows, cols=1024, rate_hz=2)
    hall = rig.start(rig.with_udp(spec, **keys), dark=False)

    def put(*words):
        subprocess.run([PROGRAMS / "sls_detector_put", *map(str, words)], check=True)

    for port in range(FIRST_PORT, FIRST_PORT + 2 * modules, 2):
        argv = [PROGRAMS / "jungfrauDetectorServer_virtual", "--port", str(port)]
        server = subprocess.Popen(argv, cwd=tmp_path, start_new_session=True)
        rig.stack.callback(os.killpg, rig.stack.enter_context(server).pid, 9)
        wait_for("the virtual detector", lambda port=port: is_listening(port + 1))
    rig.stack.callback(put, "free")
    lines = [*layout, f"virtual {modules} {FIRST_PORT}", f"numinterfaces {ports}"]
    for number, suffix in enumerate(["", "2"][:ports]):
        lines += [
            f"udp_srcip{suffix} 127.0.0.1",
            f"udp_dstip{suffix} 127.0.0.1",
            f"udp_dstmac{suffix} 02:00:00:00:00:01",
            f"udp_dstport{suffix} {rig.base_port + number}",
        ]
    lines += [f"readnrows {rows}", f"period {500 // frames}ms", "exptime 10us", "frames 10000"]
    (tmp_path / "detector.config").write_text("\n".join([*lines, "powerchip 1", ""]))
    put("config", tmp_path / "detector.config")
    put("start")

    await_train_ids(hall)
    run = hall.record("--trains", 6)
    run.wait()
    expect.complete(run)
    fetched = trainline.open_run(run.fetch(tmp_path / "run"))
    assert len(fetched.trains) == 6
    for train in fetched.trains:
        recorded = fetched.frames(train)
        assert recorded.shape == (frames, modules, rows, 1024)
        assert (recorded == pattern()[256 - rows // 2 : 256 + rows // 2]).all()
