"""Each pixel lies where EXtra-geom has it, in the CrystFEL geometry and in the master file."""

import shutil
from pathlib import Path

import dials_reader as dials
import gain_stages as stages
import h5py
import numpy as np
import pytest
import science
import stored_jungfrau as old
from extra_geom import AGIPD_1MGeometry, JUNGFRAUGeometry, agipd_asic_seams
from master_file import assert_valid, masked_in, places_in_master
from stored_halls import ARCHIVES

DISTANCE_MM = 200
BEAM = f"[geometry]\ndistance_mm = {DISTANCE_MM}\nwavelength_angstrom = 1.3\n"
# In pixels from the beam. No mirror or turn maps these onto themselves.
PATTERN = [(400.5, 300.5), (400.5, 150.5), (-100.5, 420.5), (30.5, -100.5), (-420.5, -380.5)]
# Two modules edge to edge around the beam, as EXtra-geom lays them out.
STACKS = {
    "euxfel": JUNGFRAUGeometry.from_module_positions([(-515, 0), (-515, -514)], [(-1, -1)] * 2),
    "psi": JUNGFRAUGeometry.from_module_positions([(-515, -514), (-515, 0)], [(-1, 1)] * 2),
}


def assert_places(master, expected, scratch):
    """`expected` is EXtra-geom's, with z from the plane of the detector."""
    wanted = expected.get_pixel_positions()
    found = {
        ".geom": type(expected)
        .from_crystfel_geom(master.with_suffix(".geom"))
        .get_pixel_positions(),
        "NXmx": places_in_master(master) - [0, 0, DISTANCE_MM / 1000],
    }
    if dials.HAS_DIALS:
        found["dxtbx"] = (dials.read(master, scratch)[0] - [0, 0, DISTANCE_MM]) / 1000
    for reader, places in found.items():
        pixels = (
            np.linalg.norm(places.reshape(wanted.shape) - wanted, axis=-1) / expected.pixel_size
        )
        print(f"{reader}: at most {pixels.max():.2g} pixels off")
        assert pixels.max() < 0.1, reader


def reconfigure(hall, geometry):
    text = hall.cli.config.read_text()
    hall.cli.config.write_text(text[: text.index("[geometry]")] + geometry)


def master_of(hall, run, folder):
    return Path(hall.cli("fetch", run, folder).one()["crystallography"][0])


def new_master(hall, folder):
    return master_of(hall, science.record(hall, 1, "--processing", "photons")["run"], folder)


def jungfrau(rig, photons, geometry):
    detector = stages.Detector("jungfrau", 2, 1, 512, 1024)
    hall = stages.start(rig, "jungfrau", detector.read_out(photons), 1, geometry)
    constants = stages.write(rig.folder / "constants.h5", **detector.constants())
    hall.cli("constants", "import", constants).ok()
    return hall


@pytest.mark.parametrize("orientation", STACKS)
def test_a_jungfrau_has_no_geometry_until_its_orientation_is_stated(rig, tmp_path, orientation):
    expected = STACKS[orientation]
    places = expected.get_pixel_positions()[..., :2] / expected.pixel_size
    photons = np.random.default_rng(1).poisson(0.3, (2, 512, 1024))
    for spot in PATTERN:
        away = np.linalg.norm(places - spot, axis=-1)
        photons += (100 * (away < 1.5) + 2000 * (away < 0.5)).astype(int)
    hall = jungfrau(rig, photons[:, None], BEAM)
    run = science.record(hall, 1, "--processing", "photons")["run"]
    folder = tmp_path / "fetched"
    fetched = hall.cli("fetch", run, folder).one()
    assert fetched["ok"] and "geometry.orientation" in fetched["notes"][0]
    assert not [*fetched["crystallography"], *folder.glob("*.geom"), *folder.glob("*.nxs")]

    reconfigure(hall, f'{BEAM}orientation = "{orientation}"\n')
    master = master_of(hall, run, folder)
    assert_valid(master)
    assert_places(master, expected, tmp_path)
    seams = np.zeros((2, 512, 1024), bool)
    seams[:, [255, 256]] = seams[:, :, [255, 256, 511, 512, 767, 768]] = True
    assert np.array_equal(masked_in(master), np.concatenate(seams))

    # A run that began with an orientation keeps it.
    later = science.record(hall, 1, "--processing", "photons")["run"]
    reconfigure(hall, f'{BEAM}orientation = "{(STACKS.keys() - {orientation}).pop()}"\n')
    assert np.array_equal(
        places_in_master(master_of(hall, later, tmp_path / "later")), places_in_master(master)
    )
    if dials.HAS_DIALS:
        found = dials.find_spots(master, tmp_path)[:, :2] / 0.075
        off = np.linalg.norm(found[:, None] - PATTERN, axis=-1).min(axis=0)
        print(f"spots: at most {off.max():.2g} pixels off")
        assert len(found) == len(PATTERN) and off.max() < 0.1


def psi_style(geometry):
    """One panel for each module, in images that have the seams' pixels put in."""
    text = f"res = 13333.333\nclen = {DISTANCE_MM} mm\ndim0 = %\ndim1 = ss\ndim2 = fs\n"
    text += "bad_stop/min_fs = 890\nbad_stop/max_fs = 899\nbad_stop/panel = m0\n"
    text += "bad_stop/min_ss = 250\nbad_stop/max_ss = 269\n"
    for module, (chip, *_) in enumerate(geometry.modules):
        x, y, z = chip.corner_pos
        keys = {"min_fs": 0.0, "max_fs": 1029.0, "min_ss": 514.0 * module}
        keys |= {"max_ss": 514.0 * module + 513, "coffset": z}
        keys |= {"corner_x": x / geometry.pixel_size, "corner_y": y / geometry.pixel_size}
        for key, step in [("fs", chip.fs_vec), ("ss", chip.ss_vec)]:
            keys[key] = "{:.7f}x {:+.7f}y {:+.7f}z".format(*step / geometry.pixel_size)
        text += "".join(f"m{module}/{key} = {value} ; Refined\n" for key, value in keys.items())
    return text


def test_a_refined_geometry_is_given_back(rig, tmp_path):
    refined = STACKS["psi"].offset((3e-4, -2e-4, 1e-3), modules=np.s_[:1])
    refined = refined.rotate((0.5, -0.3, 90.2), modules=np.s_[1:]).offset(
        (0, 0.03, 0), modules=np.s_[1:]
    )
    for index, chip in enumerate(refined.modules[0]):  # Refinement leaves panels a little askew.
        chip.ss_vec = chip.ss_vec + 3e-4 * chip.fs_vec
        chip.corner_pos = chip.corner_pos + index // 4 * 258 * 3e-4 * chip.fs_vec
    hall = jungfrau(rig, 1, BEAM)
    file = hall.cli.config.with_name("refined.geom")
    reconfigure(hall, '[geometry]\nwavelength_angstrom = 1.3\nfile = "refined.geom"\n')
    refused = hall.cli("run", "start", "--trains", 1)
    assert refused.code == 2 and str(file) in refused.err

    refined.write_crystfel_geom(file, clen=DISTANCE_MM / 1000, adu_per_ev=1, photon_energy=9500)
    master = new_master(hall, tmp_path / "extra")
    assert_valid(master)
    assert_places(master, refined, tmp_path)

    text = master.with_suffix(".geom").read_text()
    file.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert (
        new_master(hall, tmp_path / "own").with_suffix(".geom").read_text().count("corner_x") == 16
    )
    assert np.allclose(
        places_in_master(tmp_path / "own/r0003.nxs"), places_in_master(master), rtol=0, atol=1e-8
    )

    file.write_text(psi_style(refined))
    assert_places(new_master(hall, tmp_path / "psi"), refined, tmp_path)


def test_what_a_refined_geometry_leaves_out_is_masked(rig, tmp_path):
    geometry = STACKS["psi"]
    hall = jungfrau(rig, 1, BEAM)
    file = hall.cli.config.with_name("refined.geom")
    reconfigure(hall, '[geometry]\nwavelength_angstrom = 1.3\nfile = "refined.geom"\n')
    shadow = {"min_x": -30, "max_x": 10, "min_y": -20, "max_y": 40}
    text = psi_style(geometry) + "".join(f"bad_beam/{it} = {shadow[it]}\n" for it in shadow)
    file.write_text(text + "m1/mask_edge_pixels = 2\nm0/no_index = 0\n")

    x, y, _ = np.moveaxis(geometry.get_pixel_positions() / geometry.pixel_size, -1, 0)
    expected = (x > -30) & (x < 10) & (y > -20) & (y < 40)
    expected[:, [255, 256]] = expected[:, :, [255, 256, 511, 512, 767, 768]] = True
    expected[0, 250:268, 884:894] = True  # The file counts the seams' pixels.
    expected[1, [0, 1, -2, -1]] = expected[1][:, [0, 1, -2, -1]] = True
    assert np.array_equal(masked_in(new_master(hall, tmp_path / "a")), np.concatenate(expected))

    file.write_text(text + "m1/no_index = true\n")
    expected[1] = True
    assert np.array_equal(masked_in(new_master(hall, tmp_path / "b")), np.concatenate(expected))


@pytest.mark.parametrize("line", ["m0/mask0_file = a.h5", "bad_a/min_fs = 1", "bad_a/min_x = 1"])
def test_a_mask_that_cannot_be_used_stops_no_run(rig, line):
    hall = jungfrau(rig, 1, BEAM)
    hall.cli.config.with_name("refined.geom").write_text(f"{psi_style(STACKS['psi'])}{line}\n")
    reconfigure(hall, '[geometry]\nwavelength_angstrom = 1.3\nfile = "refined.geom"\n')
    science.record(hall, 1, "--processing", "raw")
    started = hall.cli("run", "start", "--dark", "--trains", 8)
    assert started.code == 0 and "masks nothing" in started.err


def test_a_later_file_does_not_add_its_coffset_to_a_runs_distance(rig, tmp_path):
    hall = jungfrau(rig, 1, BEAM)
    run = science.record(hall, 1, "--processing", "photons")["run"]
    text = psi_style(STACKS["psi"].offset((0, 0, 0.05)))
    hall.cli.config.with_name("refined.geom").write_text(text.replace("200 mm", "150 mm"))
    reconfigure(hall, '[geometry]\nwavelength_angstrom = 1.3\nfile = "refined.geom"\n')
    places = places_in_master(master_of(hall, run, tmp_path / "run"))
    assert np.allclose(places[..., 2], DISTANCE_MM / 1000)


def test_an_agipd_has_a_panel_for_each_chip(rig, tmp_path):
    expected = AGIPD_1MGeometry.example()
    tables = ""
    for module, (chip, *_) in enumerate(expected.modules):
        x, y, _ = chip.corner_pos / expected.pixel_size
        tables += (
            f"[[geometry.modules]]\nx = {x}\ny = {y}\nrotation_deg = {90 - module // 8 * 180}\n"
        )
    hall = science.start(rig, BEAM + tables, modules=16, frames=1, rows=512, cols=128)
    science.record(hall, 8, "--dark")
    master = new_master(hall, tmp_path / "fetched")
    assert_valid(master)
    assert_places(master, expected, tmp_path)
    bad = science.constants_in(master.parent, "mask") != 0
    assert np.array_equal(masked_in(master), np.concatenate(bad | agipd_asic_seams()))


def test_runs_of_0_2_0_give_no_mirror_image_and_no_false_zero(rig, tmp_path):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / f"{old.NAME}.tar.xz", folder)
    hall = rig.start(old.spec_in(folder, old.GEOMETRY), dark=False)
    for run in (old.STACKED, old.PLACED):
        fetched = hall.cli("fetch", run, tmp_path / str(run)).one()
        assert not fetched["crystallography"] and "geometry.orientation" in fetched["notes"][0]
    flipped = master_of(hall, old.FLIPPED, tmp_path / "flipped")

    reconfigure(hall, old.GEOMETRY.replace("80", "300") + 'orientation = "psi"\n')
    for run, (x, y) in [
        (old.STACKED, (257, -2)),
        (old.PLACED, (100, 20)),
        (old.FLIPPED, (100, 20)),
    ]:
        places = places_in_master(master_of(hall, run, tmp_path / str(run)))
        assert places[0, 0] * 1000 == pytest.approx([0.075 * (x - 0.5), 0.075 * (y + 0.5), 80])
        assert places[3, 511] * 1000 == pytest.approx([0.075 * (x - 513.5), 0.075 * (y + 3.5), 80])
    assert np.array_equal(places_in_master(flipped), places)

    with h5py.File(flipped) as file:
        counts = file["entry/data/data"][:]
    assert counts[old.BAD_CELL] == 0
    assert np.all(counts[:, ~masked_in(flipped)] == old.PHOTONS)
    assert masked_in(flipped).sum() == 1 + 2 * 4
