"""Runs the examples in README.md and docs/, as they are written, and follows their links.

A block that begins with `trainline init` starts in an empty folder. Any other finds the hall that
its page has started, or else a running one that has the page's TOML blocks. A comment
`<!-- not run: why -->` on the line before a block leaves it out.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from device_halls import BUILD
from halls import need_privileges

ROOT = Path(__file__).resolve().parents[3]
INCLUDES = [f"-I{layer}" for layer in ROOT.glob("src/*")]
FENCE = re.compile(r"^(<!-- not run: [^\n]* -->\n)?```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
LANGUAGES = {"sh", "console", "python", "toml", "cpp"}

# Commands that go on until Ctrl-C pass if they are still running after a while.
SHELL = """set -euo pipefail
trainline() {
  case $1 in
    live | watch) timeout 2 trainline "$@" || (($? == 124)) ;;
    *) command trainline "$@" ;;
  esac
}
"""
DARK = "trainline run start --dark --trains 4 --wait\n"
RUN = "trainline run start --trains 4 --wait\n"

# What each page's text takes for granted.
GIVEN = {
    "docs/files.md": {"sh": DARK + RUN + "trainline fetch 2 DIR"},
    "docs/guide/console.md": {"sh": "trainline bridge &>bridge.log &"},
    "docs/guide/python.md": {
        "toml": """[[devices]]
name = "HLS_EXP/MOTOR/X"
class = "motor"
record = true
[[devices]]
name = "HLS_VAC/VALVE"
class = "valve"
"""
    },
    "docs/guide/recording.md": {"sh": DARK + RUN + RUN},
    "docs/guide/scans.md": {"toml": '[[devices]]\nname = "HLS_EXP/MOTOR/X"\nclass = "motor"\n'},
    "docs/guide/scripting.md": {
        "cpp": """#include "client/client.h"
#include "config/load.h"
#include "device_client/client.h"
void show(const trainline::devices::Event&);"""
    },
    "docs/operations/running.md": {"sh": DARK},
    "docs/plugins.md": {
        "cpp": """#include "config/load.h"
#include "device_server/server.h"
extern int plc;
trainline::devices::Blueprint shutter_of(int);"""
    },
}


def blocks_of(page):
    found = FENCE.findall((ROOT / page).read_text())
    return [(kind, text) for skipped, kind, text in found if kind in LANGUAGES and not skipped]


class Reader:
    """Types a page's examples into a terminal."""

    def __init__(self, rig, page):
        self.given = GIVEN.get(page, {})
        self.blocks = blocks_of(page)
        self.tables = [self.given.get("toml", "")]
        self.tables += [text for kind, text in self.blocks if kind == "toml"]
        self.scratch = rig.folder
        self.hall_is_up = False
        # Whatever has the rig's environment ends with the test.
        self.env = rig.configure().cli.env | {
            "PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}",
            "PYTHONPATH": str(BUILD / "python"),
            "CMAKE_PREFIX_PATH": str(self.scratch / "installed"),
        }
        self.folders = 0
        self.new_folder()

    def run(self, *argv):
        done = subprocess.run(
            argv, cwd=self.folder, env=self.env, stdin=subprocess.DEVNULL, timeout=300
        )
        assert done.returncode == 0, argv[-1]

    def shell(self, text):
        self.run("bash", "-c", SHELL + text)

    def new_folder(self):
        if self.hall_is_up:
            self.shell("trainline down")
        self.hall_is_up = False
        self.folders += 1
        self.folder = self.scratch / f"reader-{self.folders}"
        self.folder.mkdir()
        (self.folder / "examples").symlink_to(ROOT / "examples")

    def need_hall(self):
        if self.hall_is_up:
            return
        self.shell("trainline init --force")
        config = self.folder / "trainline.toml"
        lighter = config.read_text().replace("frames_per_train = 8", "frames_per_train = 2")
        config.write_text("\n".join([lighter, *self.tables]))
        self.shell("trainline up --detach\n" + self.given.get("sh", ""))
        self.hall_is_up = True

    def commands(self, text):
        if text.startswith("trainline init"):
            self.new_folder()
        elif text.startswith("cmake"):
            prefix = self.env["CMAKE_PREFIX_PATH"]
            self.run("cmake", "--install", BUILD, "--component", "development", "--prefix", prefix)
        else:
            self.need_hall()
        self.shell(text)
        if switches := re.findall(r"^trainline (up|down)\b(?: --detach)? *(?:#.*)?$", text, re.M):
            self.hall_is_up = switches[-1] == "up"

    def compile(self, text):
        if "#include" not in text:
            text = f"{self.given['cpp']}\nusing namespace trainline;\nvoid example() {{\n{text}}}\n"
        (self.folder / "example.cpp").write_text(text)
        self.run("g++", "-std=c++20", "-fsyntax-only", *INCLUDES, "example.cpp")

    def read(self):
        script = ""
        for (kind, text), following in zip(self.blocks, [*self.blocks[1:], ("",)], strict=True):
            if kind == "sh":
                self.commands(text)
            elif kind == "console":
                self.commands("\n".join(re.findall(r"^\$ (.*)", text, re.MULTILINE)))
            elif kind == "cpp":
                self.compile(text)
            elif kind == "python":
                script += text
                if following[0] != "python":
                    self.need_hall()
                    self.run(sys.executable, "-c", script)
                    script = ""
            elif text.startswith("[hosts]"):
                self.tables.remove(text)
                (self.folder / "hosts.toml").write_text(text)
                self.shell("trainline metrics --config hosts.toml >/dev/null")
        if any(self.tables):
            self.need_hall()


def pages_in(folder):
    return sorted(str(page.relative_to(ROOT)) for page in (ROOT / folder).rglob("*.md"))


def prose_of(file):
    return FENCE.sub("", file.read_text())


def anchors_of(file):
    """The names that GitHub gives to a page's headings."""
    headings = re.findall(r"^#+ (.*)", prose_of(file), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def links_of(page):
    """Each relative link and image, as the file that it leads to and its anchor."""
    file = ROOT / page
    for link in re.findall(r"\]\((?!\w+:)([^)]+)\)", re.sub(r"`[^`\n]*`", "", prose_of(file))):
        path, _, anchor = link.partition("#")
        yield (file.parent / path).resolve() if path else file, anchor


PAGES = ["README.md", *pages_in("docs")]
OWN_TESTS = ["docs/guide/jungfrau.md"]


@pytest.mark.parametrize("page", [it for it in PAGES if blocks_of(it) and it not in OWN_TESTS])
def test_the_examples_work(rig, page):
    need_privileges()  # They use the default ports.
    Reader(rig, page).read()


def test_every_link_resolves():
    broken = [
        f"{page}: {target}#{anchor}"
        for page in [*PAGES, "CHANGELOG.md", *pages_in("journal")]
        for target, anchor in links_of(page)
        if not target.exists() or (anchor and anchor not in anchors_of(target))
    ]
    assert not broken


def test_the_readme_links_to_every_page():
    assert {ROOT / page for page in pages_in("docs")} <= {file for file, _ in links_of("README.md")}
