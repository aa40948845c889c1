"""How a result looks in a notebook, and as a plot."""

from __future__ import annotations

import re
from html import escape
from typing import TYPE_CHECKING, Any

import pandas as pd

from .errors import BadInput
from .text import printable

if TYPE_CHECKING:
    from .result import Result

# The metrics that are shown unless the job names its own, with their titles.
USUAL = {
    "ca": "area (ha)",
    "ta": "area (ha)",
    "pland": "share (%)",
    "np": "patches",
    "area_mn": "mean patch area (ha)",
    "ed": "edge density (m/ha)",
    "lpi": "largest patch (%)",
}
MOST_ROWS, MOST_COLUMNS = 20, 10
NO_COLOUR = "#9a9a9a"
COLOUR = re.compile("#[0-9a-fA-F]{6}")


def html_of(result: Result) -> str:
    """A row for each class or each region, then what was measured and the warnings."""
    by_region = result.has_regions
    table = result.landscape if by_region else result.classes
    named = "metrics" in result._head["run"]["job"]
    metrics = [name for name in result.metrics if name in table]
    shown = metrics[:MOST_COLUMNS] if named else [name for name in USUAL if name in metrics]
    colours = {} if by_region else _colours(result)
    head = "".join(
        f"<th>{USUAL.get(name, '')}<br><code>{escape(name)}</code></th>" for name in shown
    )
    rows = [f'<tr><th style="text-align:left">{table.index.name}</th>{head}</tr>']
    for key in table.index[:MOST_ROWS] if by_region else table.index:
        label = escape(printable(str(key)) if by_region else _label(table, key))
        if key in colours:
            label = f'<span style="color:{colours[key]}">&#9632;</span> {label}'
        cells = "".join(f"<td>{_number(table[name][key])}</td>" for name in shown)
        rows.append(f'<tr><th style="text-align:left">{label}</th>{cells}</tr>')
    notes = [result.measured, *(f"Warning: {each}" for each in result.warnings)]
    if by_region and len(table) > MOST_ROWS:
        notes.insert(0, f"The first {MOST_ROWS} of {len(table):,} regions.")
    paragraphs = "".join(f"<p><small>{escape(each)}</small></p>" for each in notes)
    return f'<div><table style="text-align:right">{"".join(rows)}</table>{paragraphs}</div>'


def plot_metric(result: Result, metric: str | None, code: int | None, ax: Any, **style: Any) -> Any:
    ax = ax or _new_axes()
    if not result.has_regions:
        table = result.classes if code is None else result.classes.loc[[code]]
        metric = _choose(result, table, metric, "pland")
        colours = _colours(result)
        style.setdefault("color", [colours.get(each, NO_COLOUR) for each in table.index])
        style.setdefault("edgecolor", "#555555")
        ax.barh([_literal(_label(table, each)) for each in table.index], table[metric], **style)
        ax.invert_yaxis()
        ax.set_xlabel(USUAL.get(metric, metric))
        return ax
    table = result.regions if code is None else result.for_class(code)
    metric = _choose(result, table, metric, "ed" if code is None else "pland")
    style = {"legend": True, "legend_kwds": {"label": USUAL.get(metric, metric)}} | style
    if table[metric].isna().any():
        style.setdefault("missing_kwds", {"color": "#dddddd"})
    table.plot(metric, ax=ax, **style)
    if code is not None:
        ax.set_title(_literal(_label(result.classes.droplevel("region"), code)))
    return ax


def plot_sizes(result: Result, ax: Any) -> Any:
    if result.has_regions:
        raise BadInput("plot_sizes shows one landscape; take a census without regions.")
    ax = ax or _new_axes()
    colours = _colours(result)
    for each in result.document["classes"]:
        bins = pd.DataFrame(each["histogram"])
        ax.plot(
            [0.5, *bins["max_cells"]],
            [0, *(100 * bins["cells"].cumsum() / each["cells"])],
            color=colours.get(each["class"]),
            label=_literal(_label(result.classes, each["class"])),
        )
    ax.set(xscale="log", xlabel="patch size (cells)", ylabel="% of the class in patches up to that")
    ax.legend(fontsize="small", loc="upper left", bbox_to_anchor=(1, 1))
    return ax


def plot_trend(
    trend: pd.DataFrame, metric: str, code: int | None, legend: dict[int, dict[str, Any]], ax: Any, **style: Any
) -> Any:
    """Layers whose names differ only in a number, such as a year, are spaced by that number."""
    ax = ax or _new_axes()
    parts = [re.fullmatch(r"(.*?)([0-9]+)([^0-9]*)", name) for name in trend.index]
    numbers = [int(each[2]) for each in parts if each]
    is_numbered = len(set(numbers)) == len(parts) and len({(each[1], each[3]) for each in parts if each}) == 1
    if is_numbered:
        trend = trend.set_axis(numbers).sort_index()

    def title(code: int) -> str:
        return _literal(printable(f"{code} {legend[code].get('name', '')}".strip()))

    by_class, lines = trend.columns.name == "class", []
    keys: list[Any] = list(trend.columns)
    for key in keys:
        colour = legend[key].get("colour", "") if by_class else ""
        own = {"marker": ".", "label": title(key) if by_class else _literal(printable(str(key)))}
        own |= {"color": colour} if COLOUR.fullmatch(colour) else {}
        lines += ax.plot(trend.index if is_numbered else range(len(trend)), trend[key], **(own | style))
    if is_numbered:
        ax.locator_params(axis="x", integer=True)
    else:
        ax.set_xticks(range(len(trend)), [_literal(printable(name)) for name in trend.index], rotation=90)
    ax.set_ylabel(USUAL.get(metric, metric))
    if code is not None:
        ax.set_title(title(code))
    if 1 < len(lines) <= MOST_ROWS:
        ax.legend(handles=lines, fontsize="small", loc="upper left", bbox_to_anchor=(1, 1))
    return ax


def _new_axes() -> Any:
    try:
        from matplotlib import pyplot
    except ImportError as error:
        raise BadInput("Plots need matplotlib; install it.") from error
    return pyplot.subplots(layout="constrained")[1]


def _choose(result: Result, table: pd.DataFrame, metric: str | None, usual: str) -> str:
    metrics = [name for name in result.metrics if name in table]
    if metric is None and metrics:
        return usual if usual in metrics else metrics[0]
    if metric is not None and metric in table:
        return metric
    raise BadInput(f"Choose a metric that this table has: {', '.join(metrics)}.")


def _colours(result: Result) -> dict[int, str]:
    """They come from someone's file and go into a page, so anything but a colour is dropped."""
    given = {each["class"]: each.get("colour", "") for each in result.document["classes"]}
    return {code: text for code, text in given.items() if COLOUR.fullmatch(text)}


def _label(classes: pd.DataFrame, code: int) -> str:
    name = classes.loc[[code], "name"].iloc[0]
    return str(code) if pd.isna(name) else f"{code} {name}"


def _literal(text: str) -> str:
    """matplotlib would take what lies between two dollar signs for a formula."""
    return text.replace("$", r"\$")


def _number(value: Any) -> str:
    if pd.isna(value):
        return "n/a"
    if pd.api.types.is_integer(value) or abs(value) >= 10_000:
        return f"{value:,.0f}"
    return f"{value:,.2f}" if abs(value) >= 0.1 or value == 0 else f"{value:.2g}"
