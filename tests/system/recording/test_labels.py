"""A run's sample, proposal and comment."""

from datetime import datetime, timedelta

import h5py
import pandas
import pytest
import science
from bluesky import RunEngine
from bluesky.plans import count
from catalog.test_catalog_loss import lose_all_control_disks
from console.test_console_page import MARKUP, page  # noqa: F401
from device_halls import trainline
from extra_data import RunDirectory
from playwright.sync_api import expect
from reading.test_reading import GEOMETRY, files_in

from trainline_check.rig import viewers

NAMES = ("sample", "proposal", "comment")


def labels(run):
    return tuple(run[name] for name in NAMES)


def test_labels_are_set_edited_found_recovered_and_written_into_the_files(rig, tmp_path):
    hall = science.start(rig, GEOMETRY, dark=True, modules=1)
    given = ("Lysozym Ø {0}", 9001, 'first "try" at 20% & more')
    run = science.record(hall, 20, *(f"--{k}={v}" for k, v in zip(NAMES, given, strict=True)))
    assert labels(run) == given
    assert labels(science.record(hall, 1, "--sample", "Lysozym", "--proposal", "009001"))[1] == 9001

    def found(*words):
        return [it["run"] for it in hall.cli("run", "list", *words).ok().lines()]

    assert found("--proposal", 9001) == [2, 3]
    assert found("--sample", "Lysozym") == [3]
    assert found("--proposal", 9001, "--comment", "FIRST") == [2]
    assert found("--sample", "") == [1]

    def in_files(folder):
        data = RunDirectory(folder)
        metadata = [data.select(source).run_metadata() for source in data.all_sources]
        with h5py.File(folder / "r0002.nxs") as master:
            assert master["entry/sample/name"].asstr()[()] == metadata[0]["sample"]
        return {(it["sample"], it["proposalNumber"], it.get("comment")) for it in metadata}

    folder = tmp_path / "fetched"
    hall.cli("fetch", 2, folder).ok()
    assert in_files(folder) == {given}
    edited = hall.cli("run", "edit", 2, "--sample", "thaumatin", "--comment", "").ok().one()
    assert labels(edited) == ("thaumatin", 9001, None)
    for wrong in ([], ["--sample", "x" * 201], ["--comment", "a\nb"], ["--proposal", "p12"]):
        assert hall.cli("run", "edit", 2, *wrong).code == 2, wrong
    assert hall.cli("run", "edit", 9, "--sample", "x").code == 1
    assert hall.cli("run", "start", "--sample", "\udcd8 in Latin-1").code == 2

    lose_all_control_disks(hall)
    hall.start()
    hall.cli("recover").ok()
    assert labels(hall.cli("run", "show", 2).ok().one()) == labels(edited)
    for into in folder, tmp_path / "anew":
        hall.cli("fetch", 2, into).ok()
        hall.cli("verify", into).ok()
    assert in_files(tmp_path / "anew") == {labels(edited)}
    assert files_in(folder) == files_in(tmp_path / "anew")


def test_python_and_bluesky_label_runs(rig):
    from trainline.bluesky import Detector

    hall = trainline.connect(rig.start(dark=False).cli.config)
    run = hall.start_run(1, sample="water", proposal=7).wait()
    assert (run.sample, run.proposal, run.comment) == ("water", 7, None)
    assert (run.edit(comment="thin jet", proposal=0).comment, run.proposal) == ("thin jet", None)
    with pytest.raises(trainline.Invalid, match="whole number"):
        run.edit(proposal=-1)

    engine, detector = RunEngine(), Detector(hall)
    engine.subscribe(detector.take_labels)
    engine.md["proposal"] = "9001"
    engine(count([detector]), sample={"name": "gold", "size_nm": 50}, comment="aligned")
    assert hall.runs(sample="gold", proposal=9001, comment="aligned") == [detector.run]
    with pytest.warns(UserWarning, match="has no proposal"):
        engine(count([detector]), proposal="in-house", sample="silver")
    assert detector.run.sample == "silver"
    assert hall.runs(comment="jet") == [run]


def test_the_console_labels_a_run_and_edits_its_labels(rig, page):  # noqa: F811
    hall = rig.start(dark=False)
    page.goto(viewers.console_url(hall))
    for name, text in {"trains": "2", "sample": MARKUP, "proposal": "12"}.items():
        page.fill(f"[name={name}]", text)
    page.click("#start")
    expect(page.locator("#run .note")).to_contain_text("finished")
    page.goto(viewers.console_url(hall) + "#ledger/1")
    expect(page.locator("#runs")).to_contain_text(f"{MARKUP} · 12")
    page.fill("#labels [name=comment]", "clogged")
    page.fill("#labels [name=proposal]", "")
    page.click("#labels button")
    expect(page.locator("#runs")).to_contain_text(f"{MARKUP} · clogged")
    assert labels(hall.cli("run", "show", 1).ok().one()) == (MARKUP, None, "clogged")


def test_runs_are_found_by_pattern_and_date_and_fit_a_table(rig):
    hall = science.start(rig, modules=1)
    for sample in ("lysozyme", "Lysozyme 2", "[Fe(bpy)3]2+"):
        science.record(hall, 11, "--sample", sample)
    connection = trainline.connect(hall.cli.config)
    table = pandas.DataFrame(connection.runs()).set_index("number")
    assert list(table["complete"]) == [11] * 3 and (table["stored_bytes"] > 0).all()

    def found(**wanted):
        words = [f"--{key}={str(value).partition('.')[0]}" for key, value in wanted.items()]
        listed = [it["run"] for it in hall.cli("run", "list", *words).ok().lines()]
        assert listed == [run.number for run in connection.runs(**wanted)]
        return listed

    assert found(sample="lyso*") == [1, 2]
    assert found(sample="LYSOZYME") == [1]
    assert found(sample="[Fe(bpy)3]2+") == [3]
    first, second, third = map(datetime.fromtimestamp, table["first_trigger_at"])
    assert found(since=first.date(), until=third.date()) == [1, 2, 3]
    assert (
        found(since=third.date() + timedelta(1)) == found(until=first.date() - timedelta(1)) == []
    )
    assert found(
        since=second.replace(microsecond=0), until=second.replace(microsecond=999_999)
    ) == [2]
    for wrong in ("yesterday", "2027-02-30", "2027-01-05 25:00", "9999-01-01"):
        assert hall.cli("run", "list", "--since", wrong).code == 2
