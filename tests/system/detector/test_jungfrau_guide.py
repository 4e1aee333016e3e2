"""Follows docs/guide/jungfrau.md as it is written, with the emulator for the detector."""

import sys

import dials_reader as dials
import gain_stages as stages
import numpy as np
from extra_geom import JUNGFRAUGeometry
from halls import need_privileges
from tools.test_manual import Reader

PAGE = "docs/guide/jungfrau.md"
KEV = 12.3984 / 1.3
# What the page's configuration says, in EXtra-geom's terms.
PLACES = JUNGFRAUGeometry.from_module_positions([(-515, -532), (-515, 18)], [(-1, 1)] * 2)
SPOTS = [(400.5, 300.5), (400.5, 150.5), (-100.5, 420.5), (30.5, -100.5), (-420.5, -380.5)]
STAGE_OF_MODE = {"dynamic": 0, "forceswitchg1": 1, "forceswitchg2": 2}

# It plays the file of the mode that is set, and returns once both front-ends have its trains.
STAND_IN = """
sls_detector_put() {
  case $1 in
    config) test -f "$2" && echo dynamic >mode ;;
    gainmode) echo "$2" >mode ;;
    stop) kill "$(<emulator.pid)" && tail --pid "$(<emulator.pid)" -s 0.05 -f /dev/null ;;
    start)
      sed "/^source/a replay_file = '${light:-$(<mode)}{module}.h5'" trainline.toml >sender.toml
      command trainline emulate --config sender.toml --replay --gain-mode "$(<mode)" &>>log &
      echo $! >emulator.pid
      python await_trains.py ;;
    *) return 1 ;;
  esac
}
"""
AWAIT_TRAINS = """
import json, subprocess, time
now = time.time() * 10
for _ in range(300):
    nodes = json.loads(subprocess.check_output(["trainline", "status", "--json"]))["nodes"]
    if sum(node.get("newest_train_id", 0) > now + 10 for node in nodes) == 2:
        break
    time.sleep(0.1)
else:
    raise SystemExit("no trains come")
"""


def deliver(folder):
    """Writes the gain files, and the frames of each step. Returns the photons of the sample."""
    detector = stages.Detector("jungfrau", 2, 1, 512, 1024)
    for module, name in enumerate(["gainMaps_M109.bin", "gainMaps_M232.bin"]):
        (detector.gain[module, :, 0] / KEV).astype("<f8").tofile(folder / name)
    photons = detector.random.poisson(0.3, (2, 512, 1024))
    for spot in SPOTS:
        places = PLACES.get_pixel_positions()[..., :2] / PLACES.pixel_size
        away = np.linalg.norm(places - spot, axis=-1)
        photons += 100 * (away < 1.5) + 2000 * (away < 0.5)
    steps = {mode: detector.read_out(0, stage) for mode, stage in STAGE_OF_MODE.items()}
    for name, frames in (steps | {"sample": detector.read_out(photons[:, None])}).items():
        for module in range(2):
            stages.write(folder / f"{name}{module}.h5", data=frames[module])
    return photons


def test_the_guide_leads_from_the_cables_to_spots(rig):
    need_privileges()  # It uses the default ports.
    reader = Reader(rig, PAGE)
    folder = reader.folder
    reader.env["PATH"] = f"{sys.prefix}/bin:{reader.env['PATH']}"
    (folder / "await_trains.py").write_text(AWAIT_TRAINS)
    (folder / "jungfrau.config").touch()
    photons = deliver(folder)
    for kind, text in reader.blocks:
        if kind == "toml":
            (folder / "trainline.toml").write_text(text)
        elif kind == "python":
            reader.run("python", "-c", text + "import numpy; numpy.save('image', image)")
        elif "--processing photons" in text:
            opening = "sls_detector_put stop\nlight=sample sls_detector_put start\n"
            reader.shell(STAND_IN + opening + text + "sls_detector_put stop")
        elif dials.HAS_DIALS or not text.startswith("dials."):
            reader.shell(STAND_IN + text)

    # A later stage has under two ADU a photon, and both its frame and its dark are rounded.
    expected = PLACES.position_modules(photons.astype("f4"))[0]
    image = np.load(folder / "image.npy")
    np.testing.assert_allclose(image, expected, rtol=0.001, atol=0)
    if dials.HAS_DIALS:
        found = dials.found_spots(folder)[:, :2] / 0.075
        near = np.linalg.norm(found[:, None] - SPOTS, axis=-1) < 0.1
        assert len(found) == 4 * len(SPOTS) and np.all(near.sum(axis=0) == 4)
