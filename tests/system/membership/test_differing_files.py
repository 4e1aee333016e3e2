"""`reload` names each node whose file is not the caller's."""

import json

SHARED = "[recovery]\npatience_s = 40\n"


def reload_with(hall, *changes):
    """From a copy of the hall's file, in which each pair's first text is replaced by its second."""
    own, text = hall.cli.config, hall.cli.config.read_text()
    for old, new in changes:
        assert old in text
        text = text.replace(old, new)
    hall.cli.config = own.with_name("copy.toml")
    hall.cli.config.write_text(text)
    try:
        return hall.cli("reload")
    finally:
        hall.cli.config = own


def test_reload_names_each_node_and_key_in_which_the_files_differ(rig):
    hall = rig.start(rig.spec(extra_toml=SHARED), dark=False)
    for key, change in {
        "archive.dir": (SHARED, SHARED + '[archive]\ndir = "archive"\n'),
        "hall.disks": ("[hall]", '[hall]\ndisks = ["a", "b"]'),
        "recovery.patience_s": (SHARED, ""),
        "detector.sample_width": ("[detector]", "[detector]\nsample_width = 2"),
    }.items():
        reply = reload_with(hall, change)
        assert reply.code == 1, reply
        assert sorted(json.loads(reply.out)["failures"]) == [
            f"{node}: its file differs from this one in {key}; copy this one to its machine"
            for node in sorted(hall.spec.nodes())
        ]


def test_files_may_differ_in_spelling_and_need_not_be_in_force(rig):
    hall = rig.start(rig.spec(extra_toml=SHARED), dark=False)
    reload_with(
        hall, ("patience_s = 40", "patience_s = 4e1  # seconds"), ("[hall]", "[hall]\nusers = []")
    ).ok()
    hall.cli.config.write_text(hall.cli.config.read_text().replace(SHARED, ""))
    hall.cli("reload").ok()
