"""Chooses the C++ files that are compiled together. cmake/together.cmake calls it:  group_sources.py PLAN

The compiler spends most of its time on the libraries' headers and templates, and a group pays for those once.
But the files of a group see each other's private names, which could change the function that a call finds.
So two files share a group only if neither uses a private name of the other, or calls a name that is
declared in a header that only the other includes. See journal/faster-builds.md.

Each line of PLAN is the path of a target's groups, and then the target's files, separated by semicolons.
For each line, this writes the groups, and prints their paths, a bar, and the files that they replace.
"""

import re
import sys
from dataclasses import dataclass
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
INCLUDE_FOLDERS = (ROOT / "src", ROOT / "tests")
# Larger groups save more in a full build, and cost more after an edit of one file.
MOST_FILES = 7

NOT_CODE = re.compile(r'R"(\w*)\(.*?\)\1"|//[^\n]*|/\*.*?\*/|"(?:\\.|[^"\\\n])*"|(?<!\w)\'(?:\\.|[^\'\\\n])\'', re.DOTALL)
# clang-format begins each declaration of a namespace in the first column.
TYPE = re.compile(r"^(?:template <.*> )?(?:struct|class|enum class|enum|union|using|concept) (?:[\w:]+::)?(\w+)", re.MULTILINE)
FUNCTION_OR_VARIABLE = re.compile(r"^(?![A-Z_]+\(|namespace|using )[\w\[][^=;\n]*?[ *&](operator\W\W?|\w+)(?:[({\[;]| =)", re.MULTILINE)
UNQUALIFIED_NAME = re.compile(r"(?<![.:\w])(?<!->)(operator\W\W?|[A-Za-z_]\w*)(\(?)")


@cache
def text_of(file: Path) -> str:
    return file.read_text()


@cache
def code_of(file: Path) -> str:
    return NOT_CODE.sub(" ", text_of(file))


@cache
def declared_in(file: Path) -> frozenset[str]:
    return frozenset(TYPE.findall(code_of(file)) + FUNCTION_OR_VARIABLE.findall(code_of(file)))


@cache
def included_by(file: Path) -> list[Path]:
    names = re.findall(r'^#include "(.+\.h)"', text_of(file), re.MULTILINE)
    return [path for name in names for folder in (file.parent, *INCLUDE_FOLDERS) if (path := folder / name).is_file()]


@cache
def headers_of(file: Path) -> frozenset[Path]:
    """The project's own headers that the file reaches."""
    return frozenset(included_by(file)).union(*map(headers_of, included_by(file)))


def declared_in_all(headers: frozenset[Path]) -> frozenset[str]:
    return frozenset[str]().union(*map(declared_in, headers))


@dataclass
class Source:
    file: Path
    private: frozenset[str]  # The names that it declares for itself.
    known: frozenset[str]  # The names that it uses, and those that its headers declare.
    called: frozenset[str]

    def would_disturb(self, other: "Source") -> bool:
        new_headers = headers_of(self.file) - headers_of(other.file)
        return not (self.private.isdisjoint(other.known) and declared_in_all(new_headers).isdisjoint(other.called))

    def clashes_with(self, other: "Source") -> bool:
        return self.would_disturb(other) or other.would_disturb(self)


def read_source(file: Path) -> Source:
    public = declared_in_all(headers_of(file))
    unnamed = "\n".join(re.findall(r"^namespace \{$.*?^\}  // namespace$", text_of(file), re.MULTILINE | re.DOTALL))
    private = (declared_in(file) - public).union(TYPE.findall(unnamed), FUNCTION_OR_VARIABLE.findall(unnamed))
    uses = UNQUALIFIED_NAME.findall(code_of(file))
    called = private.union(name for name, bracket in uses if bracket)
    return Source(file, private, public.union(name for name, _ in uses), called)


def stands_alone(file: Path) -> bool:
    """Macros would reach the other files. Highway also compiles such a file again for each instruction set."""
    return re.search(r"^#(?!include )|^int main\(", text_of(file), re.MULTILINE) is not None


def groups_of(files: list[Path]) -> list[list[Source]]:
    groups: list[list[Source]] = []
    for source in (read_source(file) for file in sorted(files) if not stands_alone(file)):
        fitting = (group for group in groups if len(group) < MOST_FILES and not any(map(source.clashes_with, group)))
        if group := next(fitting, None):
            group.append(source)
        else:
            groups.append([source])
    return [group for group in groups if len(group) > 1]


def text_of_group(group: list[Source]) -> str:
    """Our headers come first, so that none of them sees a private name. Relative paths let checkouts share a ccache."""
    headers = dict.fromkeys(header for source in group for header in included_by(source.file))
    files = [*headers, *(source.file for source in group)]
    return "".join(f'#include "{Path(*file.relative_to(ROOT).parts[1:])}"\n' for file in files)


def write_groups(stem: str, files: list[Path]) -> str:
    groups = {Path(f"{stem}-{number}.cpp"): group for number, group in enumerate(groups_of(files))}
    for path, group in groups.items():
        text = text_of_group(group)
        if not path.exists() or path.read_text() != text:
            path.write_text(text)
    return ",".join(map(str, groups)) + "|" + ",".join(str(source.file) for group in groups.values() for source in group)


def main() -> None:
    for line in Path(sys.argv[1]).read_text().splitlines():
        stem, *files = line.split(";")
        print(write_groups(stem, [Path(file).resolve() for file in files if file]))


if __name__ == "__main__":
    main()
