"""Keeps other people's text harmless on a terminal and in a spreadsheet, as the program does."""

import re
from typing import Any

import pandas as pd

CONTROL = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
ESCAPED_CONTROL = re.compile(r"\\u(007f|00[89][0-9a-f]|202[89a-e]|206[6-9])")
SIGNED_NUMBER = re.compile(r"[+-]([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")
BEFORE_FORMULA = re.compile(r"""(^|(?<=;))(?=['" ]*[=+\-@])""")
ADDED_APOSTROPHE = re.compile(r"""(^|(?<=;))'(?=['" ]*[=+\-@])""")


def printable(text: str) -> str:
    """With each control character written as an escape, such as \\u001b."""
    return CONTROL.sub(lambda found: f"\\u{ord(found[0]):04x}", text)


def region_named(field: str) -> str:
    """The name that the program wrote as this field of a CSV file."""
    unescaped = ADDED_APOSTROPHE.sub("", field)
    return ESCAPED_CONTROL.sub(lambda found: chr(int(found[1], 16)), unescaped)


def to_csv(table: pd.DataFrame, *args: Any, **options: Any) -> Any:
    """As `table.to_csv`, but no text in the file is a formula to a spreadsheet."""
    safe = table.rename(index=inert, columns=inert)
    for column in safe.select_dtypes(["object", "string", "category"]):
        safe[column] = safe[column].astype(object).map(inert)
    return safe.to_csv(*args, **options)


def inert(value: Any) -> Any:
    if not isinstance(value, str) or SIGNED_NUMBER.fullmatch(value):
        return value
    return BEFORE_FORMULA.sub("'", printable(value))
