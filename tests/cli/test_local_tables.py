"""`import --to --tables` lets `run` answer a whole map without labeling it."""

import json
import random
import shutil
from pathlib import Path

import numpy as np
import pytest
from sample_maps import land, save

CODES = (0, 7, 20, 90)
SIDE = 1280


def census(cli, *words):
    """The result less its `run`, and whether it was found without labeling."""
    result = json.loads(cli("run", *words, "--format", "json"))
    return result, result.pop("run").get("reused_cells", 0) >= SIDE * SIDE


def import_land(cli, folder, seed, *words):
    save(f"{folder}.tif", np.tile(land(256, 256, CODES, seed), (5, 5)))
    cli("import", f"{folder}.tif", "--to", folder, *words)


def test_tables_answer_any_legend_as_the_file_does_but_only_on_request(cli):
    import_land(cli, "plain", 1)
    assert not list(Path("plain").glob("tables*")) and not census(cli, "plain")[1]

    import_land(cli, "tabled", 1, "--tables")
    dice = random.Random(5)
    for _ in range(6):
        rules = ",".join(f"{code}={dice.choice([1, 2, 7, 'nodata'])}" for code in dice.sample(CODES, 3))
        words = ("--reclass", rules, "--connectivity", dice.choice([4, 8]))
        assert census(cli, "tabled", *words) == (census(cli, "plain", *words)[0], True)
    assert census(cli, "tabled", "--no-reuse") == census(cli, "plain")


@pytest.mark.parametrize("fault", ["damaged", "unfinished", "another map's"])
def test_faulty_tables_cost_only_time(cli, fault):
    import_land(cli, "ours", 1, "--tables")
    right, _ = census(cli, "ours", "--no-reuse")
    [tables] = Path("ours").glob("tables-*")
    if fault == "unfinished":
        (tables / "head").unlink()
    elif fault == "damaged":
        for file in tables.glob("whole-*"):
            file.write_bytes(bytes(byte ^ 1 for byte in file.read_bytes()))
    else:
        import_land(cli, "theirs", 2, "--tables")
        shutil.copytree(next(Path("theirs").glob("tables-*")), tables, dirs_exist_ok=True)
    assert census(cli, "ours") == (right, False)
