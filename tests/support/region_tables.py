"""Compares a table of regions with a result."""

import io

import pandas as pd
from commands import ROOT, output_of


def read_table(path):
    """With Arrow, which only the virtual environment has."""
    script = "import sys, pandas; pandas.read_parquet(sys.argv[1]).to_csv(sys.stdout, index=False)"
    return pd.read_csv(io.StringIO(output_of(ROOT / "build-venv/bin/python", "-c", script, path)), float_precision="round_trip", low_memory=False)


def table_of(result):
    """From a result with layers."""
    return pd.DataFrame([{"layer": layer["layer"], "region": region["region"], "class": subject.get("class"), "cells": subject["cells"],
                          "left_out": region["left_out"], **subject["metrics"]}
                         for layer in result["layers"] for region in layer["regions"] for subject in [region["landscape"], *region["classes"]]])


def assert_same_rows(found, expected):
    assert set(found) == {*expected, "status", "reason"}
    tables = (each[list(expected)].sort_values(["layer", "region", "class"], ignore_index=True) for each in (found[found["status"] != "invalid"], expected))
    pd.testing.assert_frame_equal(*tables, check_dtype=False, check_exact=True)
