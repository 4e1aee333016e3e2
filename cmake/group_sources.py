"""group_sources.py FILE...: prints groups of files that compile as one, a group to a line.

Two files stay apart if one uses a name that the other has made its own, or if they use different
namespaces.
"""

import re
import sys
from dataclasses import dataclass
from pathlib import Path

MOST_FILES = 12
MOST_BYTES = 120_000
ANONYMOUS = re.compile(r"^namespace \{\n(.*?)^\}  // namespace$", re.DOTALL | re.MULTILINE)
TYPE = re.compile(r"(?:struct|class|enum class|enum|concept|union|using) (\w+)(?![\w:])")
VALUE = re.compile(r"(\w+)(?:\[\w*\])? ?[(={;]")
NOT_A_DEFINITION = (
    " ",
    "}",
    "/",
    "#",
    "TEST",
    "INSTANTIATE",
    "template",
    "static_assert",
    "using ",
)


@dataclass
class Group:
    files: list[str]
    size: int
    defined: set[str]
    used: set[str]
    namespaces: set[str]
    borrowed: dict[str, str]  # What each name of a using-declaration stands for.

    def takes(self, other: "Group") -> bool:
        return (
            len(self.files) < MOST_FILES
            and self.size + other.size <= MOST_BYTES
            and self.namespaces == other.namespaces
            and self.defined.isdisjoint(other.used)
            and all(
                other.borrowed.get(it) == self.borrowed[it]
                for it in other.used & set(self.borrowed)
            )
        )


def name_defined_in(line: str) -> str | None:
    if found := TYPE.match(line):
        return found[1]
    if line.startswith(NOT_A_DEFINITION):
        return None
    line = re.sub(r"\[\[.*?\]\]", "", line)
    while (plainer := re.sub(r"<[^<>]*>", "", line)) != line:
        line = plainer
    found = VALUE.search(line)
    return found[1] if found else None


def read(file: str) -> Group:
    text = Path(file).read_text(encoding="utf-8")
    lines = "".join(ANONYMOUS.findall(text)).splitlines()
    code = re.sub(r'"(?:\\.|[^"\\\n])*"|//.*', "", text)
    return Group(
        [file],
        len(text),
        set(filter(None, map(name_defined_in, lines))),
        set(re.findall(r"(?<![.>\w])\w+", code)),
        set(re.findall(r"^using namespace ([\w:]+)", code, re.MULTILINE)),
        {it: of for of, it in re.findall(r"^using ([\w:]+)::(\w+);", code, re.MULTILINE)},
    )


def main() -> None:
    groups: list[Group] = []
    # Generated files do not exist yet.
    for one in (read(it) for it in sys.argv[1:] if Path(it).exists()):
        if group := next((it for it in groups if it.takes(one)), None):
            group.files += one.files
            group.size += one.size
            group.defined |= one.defined
            group.borrowed |= one.borrowed
        else:
            groups.append(one)
    for group in groups:
        print("|".join(group.files))


main()
