"""Writes every file that follows from the declared options, as `patchcensus describe` prints them.

`./dev generate` runs this. With --check it changes nothing, and fails if a file is out of date.
"""

import json
import os
import re
import subprocess
import sys
import textwrap
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NOTICE = "Written by `./dev generate`. To change an option, edit its declaration in src/."

# The annotation of each type of option in Python, and in TypeScript. A choice lists its values.
TYPES = {
    "flag": ("bool", "boolean"),
    "integer": ("int", "number"),
    "number": ("float", "number"),
    "text": ("str", "string"),
    "texts": ("str | Iterable[str]", "string | string[]"),
    "years": ("str | range", "string"),
    "names": ("str | Iterable[str]", "string[]"),
    "classes": ("Iterable[int]", "number[]"),
    "window": ("Iterable[int]", "Rect"),
    "distance": ("int | str", "number | string"),
    "weights": ("Mapping[tuple[int, int], float]", "Record<string, number>"),
    "reclass": ("Mapping[Any, int | str | None] | str", "Reclass"),
    "groups": ("Mapping[str, Any]", "{ name: string; classes: (number | string)[] }[]"),
    "legend": ("Mapping[int, Any] | FilePath", "string | Record<string, { name?: string; colour?: string }>"),
    "region_names": ("str | int | Iterable[str | int]", "string | string[]"),
    "bbox": ("Iterable[float]", "[number, number, number, number]"),
    "shapes": ("GeoDataFrame | Mapping[str, Any] | FilePath", "object | string"),
    "class_or_word": ("int | str", "number | string"),
    "point": ("Iterable[float]", "[number, number]"),
    "regions": ("GeoDataFrame | FilePath", "RegionFile | string"),
}
UNKNOWN_TYPE = ("Any", "unknown")


def ask_program(*words):
    program = os.environ.get("PATCHCENSUS", ROOT / "build" / "patchcensus")
    return json.loads(subprocess.check_output([program, *words]))


def amounts():
    names = [f'"{each["name"]}"' for each in ask_program("metrics", "--format=json") if each["is_amount"]]
    return "\n" + textwrap.fill(", ".join(names), 100, initial_indent="    ", subsequent_indent="    ") + "\n"


def request_name(analysis):
    return analysis["name"].title().replace("_", "") + "Request"


def distinct_options(analyses):
    """An option that several analyses have is described as the first of them does."""
    options = {}
    for analysis in analyses:
        for option in analysis["options"]:
            options.setdefault(option["name"], option)
    return options.values()


def help_of(option):
    if option.get("required"):
        return f"{option['help']} Required."
    has_default = "default" in option and not isinstance(option["default"], bool)
    return option["help"] + (f" Default: {option['default']}." if has_default else "")


def openapi(analyses, text):
    """Replaces the schemas of a job's request. The rest of that file is written by hand."""
    choices = [{"$ref": f"#/components/schemas/{request_name(each)}"} for each in analyses]
    lines = [f'"JobRequest": {json.dumps({"description": NOTICE, "oneOf": choices})},']
    for analysis in analyses:
        count = len(analysis["maps"])
        name = {"type": "string", "description": "A map's name, or a pattern with *."}
        listed = {"type": "array", "items": name, "minItems": count, "maxItems": 200 if count == 1 else count}
        members = {"raster": {"oneOf": [name, listed]} if count == 1 else listed}
        members["kind"] = {"const": analysis["name"]}
        required = ["raster"] if analysis is analyses[0] else ["raster", "kind"]
        for option in analysis["options"]:
            members[option["name"]] = option["schema"] | {"description": help_of(option)}
            required += [option["name"]] if option.get("required") else []
        members["explain"] = {"type": "boolean", "description": "Only for a query. Adds query_id, routes and timeline to the result's run."}
        rows = ",\n".join(f'    "{key}": {json.dumps(value)}' for key, value in members.items())
        lines += [
            f'"{request_name(analysis)}": {{',
            f'  "type": "object",\n  "required": {json.dumps(required)},',
            f'  "additionalProperties": false,\n  "properties": {{\n{rows}\n  }}\n}},',
        ]
    start, end = text.index('      "JobRequest"'), text.index('      "ImportRequest": {')
    return text[:start] + textwrap.indent("\n".join(lines), " " * 6) + "\n" + text[end:]


def python(analyses, _):
    kinds = ", ".join(json.dumps(each["name"]) for each in analyses)
    members = f'    kind: Literal[{kinds}] | None\n    """The analysis; by default a census."""\n'
    for option in distinct_options(analyses):
        annotation = TYPES.get(option["type"], UNKNOWN_TYPE)[0]
        if option["type"] == "choice":
            annotation = f"Literal{option['schema']['enum']}".replace("'", '"')
        comment = textwrap.fill(
            f'"""{help_of(option)}"""', 100, initial_indent="    ", subsequent_indent="    "
        )
        members += f"    {option['name']}: {annotation} | None\n{comment}\n"
    options = distinct_options(analyses)
    types = "".join(f'    "{each["name"]}": "{each["type"]}",\n' for each in options)
    outputs = "".join(f'    "{each["name"]}": "{each["output"]}",\n' for each in options if "output" in each)
    default_outputs = {
        kind["name"]: [each["name"] for each in kind["options"] if "output" in each and each.get("default")]
        for kind in analyses
    }
    return f'''"""{NOTICE}"""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, {"Any, " if "Any" in members else ""}Literal, TypedDict, Union

if TYPE_CHECKING:
    from geopandas import GeoDataFrame

FilePath = Union[str, "os.PathLike[str]"]


class DeclaredOptions(TypedDict, total=False):
    """None means the default."""

{members}

OPTION_TYPES = {{
{types}}}

OUTPUTS = {{
{outputs}}}

# Those that each kind of job makes without being asked.
DEFAULT_OUTPUTS: dict[str, list[str]] = {json.dumps(default_outputs)}

# The metrics that are 0 for a class without cells. Any other is then undefined.
AMOUNTS = [{amounts()}]
'''


def typescript(analyses, _):
    text = f'// {NOTICE}\nimport type {{ Reclass, Rect, RegionFile }} from "./types";\n'
    for analysis in analyses:
        text += f"\nexport interface {request_name(analysis)} {{\n"
        text += f'  kind{"?" if analysis is analyses[0] else ""}: "{analysis["name"]}";\n'
        for option in analysis["options"]:
            annotation = TYPES.get(option["type"], UNKNOWN_TYPE)[1]
            if option["type"] == "choice":
                annotation = " | ".join(map(json.dumps, option["schema"]["enum"]))
            mark = "" if option.get("required") else "?"
            text += f"  /** {help_of(option)} */\n  {option['name']}{mark}: {annotation};\n"
        text += "}\n"
    names = "".join(f"  {kind['name']}: {json.dumps([each['name'] for each in kind['options']])},\n" for kind in analyses)
    choices = {
        kind["name"]: {each["name"]: each["schema"]["enum"] for each in kind["options"] if each["type"] == "choice"}
        for kind in analyses
    }
    text += f"\nexport const OPTIONS_OF: Record<keyof typeof CHOICES, string[]> = {{\n{names}}};\n"
    return text + f"\nexport const CHOICES = {json.dumps(choices)} as const;\n"


def flags_of(option):
    flags = [f"{option['flag']} {option['placeholder']}".strip()]
    if "output" in option:
        name = option["name"].replace("_", "-")
        flags = [f"--{name} FILE", f"--keep-{name}"] + (flags if option["placeholder"] else [])
    return ", ".join("`" + flag.replace("|", r"\|") + "`" for flag in flags)


def manual(analyses, _):
    text = f"""# Options

<!-- {NOTICE} -->

An option has the same name in JSON, Python and R. On the command line, `--job JSON` takes options in that form too.
An output has two flags: the one with a `FILE` is for one machine, and the one with `--keep` is for `submit`.
`patchcensus describe` prints these tables as JSON.
"""
    for analysis in analyses:
        text += f"\n## {analysis['name']}\n\n{analysis['summary']}.\n\n"
        text += "| Name | Flag | Meaning |\n|---|---|---|\n"
        for option in analysis["options"]:
            meaning = help_of(option).replace("*", r"\*")
            text += f"| `{option['name']}` | {flags_of(option)} | {meaning} |\n"
    return text


def r_code(analyses, _):
    def names(is_wanted):
        chosen = [f'"{each["name"]}"' for each in distinct_options(analyses) if is_wanted(each)]
        return textwrap.fill(", ".join(chosen), 100, initial_indent="  ", subsequent_indent="  ")

    return f"""# {NOTICE}

# R cannot tell a number from a vector of one, but JSON can.
list_options <- c(
{names(lambda option: option["schema"].get("type") == "array")}
)

shape_options <- c(
{names(lambda option: option["type"] == "shapes")}
)

output_options <- c(
{names(lambda option: "output" in option)}
)

# The metrics that are 0 for a class without cells. Any other is then undefined.
amount_metrics <- c({amounts()})
"""


def r_manual(analyses, _):
    items = ""
    for option in analyses[0]["options"]:
        meaning = re.sub(r"([%{}\\])", r"\\\1", help_of(option))
        items += f"  \\item{{\\code{{{option['name']}}}}}{{{meaning}}}\n"
    return rf"""% {NOTICE}
\name{{census_options}}
\alias{{census_options}}
\title{{The options of a census}}
\description{{Every function that takes a census takes these by name. Write a list as a vector, as in
  \code{{metrics = c("np", "ed")}}. Write rules as a named vector, as in
  \code{{reclass = c("10" = 1, "80" = NA)}}, where \code{{NA}} is no-data, or as a matrix of two columns.
  Write groups as a named list, as in \code{{group = list(forest = 23:25, other = "*")}}.
  The outputs come from \code{{\link{{patch_table}}}} and \code{{\link{{patch_map}}}}.}}
\section{{Options}}{{\describe{{
{items}}}}}
"""


def qgis(analyses, _):
    lists = ",\n".join(
        f'"{each["name"]}": [\n' + ",\n".join(map(json.dumps, each["options"])) + "\n]" for each in analyses
    )
    return f'{{"notice": "{NOTICE}",\n{lists}}}\n'


def version_after(label):
    """Copies the version from CMakeLists.txt to where a file has it after this pattern."""
    version = re.search(r"project\(patchcensus VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1]
    return lambda _, text: re.sub(rf"(?m)({label})\d+\.\d+\.\d+", rf"\g<1>{version}", text, count=1)


# Each function gets the analyses and the file's present text, and returns its new text.
FILES = {
    "CITATION.cff": version_after('^version: "?'),
    "deploy/conda/recipe.yaml": version_after('^  version: "'),
    "python/pyproject.toml": version_after('^version = "'),
    "qgis/patchcensus_qgis/metadata.txt": version_after("^version="),
    "r/DESCRIPTION": version_after("^Version: "),
    "docs/openapi.json": openapi,
    "docs/reference/options.md": manual,
    "python/patchcensus/declared.py": python,
    "qgis/patchcensus_qgis/declared.json": qgis,
    "r/R/declared.R": r_code,
    "r/man/census_options.Rd": r_manual,
    "web/src/api/requests.ts": typescript,
}


def main():
    analyses = ask_program("describe")["analyses"]
    only_checking = sys.argv[1:] == ["--check"]
    stale = []
    for name, write in FILES.items():
        path = ROOT / name
        old = path.read_text() if path.exists() else ""
        if (new := write(analyses, old)) == old:
            continue
        stale.append(name)
        if not only_checking:
            path.write_text(new)
    if stale and only_checking:
        sys.exit(f"Out of date: {', '.join(stale)}. Run ./dev generate.")


if __name__ == "__main__":
    main()
