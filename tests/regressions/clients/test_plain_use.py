"""Sound requests are answered, and common slips are refused in words."""

import json
from pathlib import Path
from typing import Any

import geopandas
import numpy as np
import pandas as pd
import patchcensus
import pytest
from shapely.geometry import box

from ..small_maps import write_map

pytestmark = pytest.mark.filterwarnings("ignore")

STRIPES = np.tile(np.array([10, 20, 30, 20], "u1"), (4, 1))


def control(value: Any) -> Any:
    return pytest.param(value, marks=pytest.mark.control)


def all_of_the_map() -> Any:
    return geopandas.GeoDataFrame({"name": ["all"]}, geometry=[box(500_000, 5_799_880, 500_120, 5_800_000)], crs=32632)


@pytest.fixture
def stripes(tmp_path: Path) -> Any:
    return write_map(tmp_path / "stripes.tif", STRIPES, nodata=255)


@pytest.mark.parametrize("code", [control(10), 1])
def test_n501_an_edit_with_a_groups_number_joins_no_other_group(stripes: Any, code: int) -> None:
    planting = all_of_the_map().assign(**{"class": code})
    try:
        result = patchcensus.run(stripes, group={"forest": [10], "other": "*"}, edits=planting)
    except patchcensus.BadInput as refusal:
        assert code == 1 and "forest" in str(refusal)
    else:
        assert result.classes["cells"].to_dict() == {1: 16}


@pytest.mark.parametrize("rule", [control("2..3"), "2.."])
def test_n502_a_mask_takes_an_open_range_of_its_imported_codes(invoke: Any, stripes: Any, rule: str) -> None:
    invoke("import", stripes, "--reclass", "0..14=1,15..24=2,25..=3", "--to", "heights", check=True)
    done = invoke("run", stripes, "--mask", f"heights:{rule}", "--format", "json", check=True)
    assert json.loads(done.stdout)["landscape"]["cells"] == 12


@pytest.mark.parametrize("rows", [control([0]), 0])
def test_n503_a_row_as_regions_is_counted_or_refused(stripes: Any, rows: Any) -> None:
    try:
        result = patchcensus.run(stripes, regions=all_of_the_map().iloc[rows])
    except patchcensus.BadInput:
        assert rows == 0
    else:
        assert result.landscape["cells"].tolist() == [16]


def test_n503_other_things_with_a_geometry_are_refused(stripes: Any) -> None:
    table = all_of_the_map()
    for given in next(table.itertuples()), pd.DataFrame(table), table.assign(crs="any").iloc[0]:
        for option in "regions", "barriers":
            with pytest.raises(patchcensus.BadInput, match="must be a GeoDataFrame"):
                patchcensus.run(stripes, **{option: given})


@pytest.mark.parametrize("is_named", [control(False), True])
def test_n504_a_table_of_regions_takes_a_dict_of_maps(stripes: Any, tmp_path: Path, is_named: bool) -> None:
    maps = {"stripes": stripes, "later": write_map(tmp_path / "later.tif", STRIPES, nodata=255)}
    result = patchcensus.run(maps if is_named else list(maps.values()), grid=2, region_table=True)
    assert set(result.table("region_table")["layer"]) == set(maps)


def test_n504_arrays_give_the_table_of_their_files(stripes: Any, tmp_path: Path) -> None:
    arrays = {"stripes": STRIPES, "a, b": STRIPES // 20 + 1}
    files = [stripes, write_map(tmp_path / "a, b.tif", arrays["a, b"], nodata=255)]
    tables = [
        patchcensus.run(maps, grid=2, region_table=True, **more).table("region_table")
        for maps, more in [(files, {}), (arrays, {"cell_size": 30})]
    ]
    expected, found = (each.sort_values(["layer", "region", "class"], ignore_index=True) for each in tables)
    assert len(found) == 22 and found.equals(expected)


@pytest.mark.parametrize("unit", [control("m"), "km"])
def test_n505_a_local_projection_in_kilometres_has_areas(tmp_path: Path, unit: str) -> None:
    transform = [each / {"m": 1, "km": 1000}[unit] for each in (-25_000, 500, 0, 25_000, 0, -500)]
    crs = f"+proj=laea +lat_0=52.4 +lon_0=9.5 +datum=WGS84 +units={unit}"
    path = write_map(tmp_path / "local.tif", np.tile(STRIPES, (25, 25)), transform, crs, nodata=255)
    assert patchcensus.run(path).landscape["ta"].tolist() == pytest.approx([250_000])


def test_b602_a_table_of_named_maps_in_two_crss_needs_regions_with_one(stripes: Any, tmp_path: Path) -> None:
    maps = {"wgs84": stripes, "etrs89": write_map(tmp_path / "etrs.tif", STRIPES, crs="EPSG:25832", nodata=255)}
    regions = all_of_the_map()
    assert set(patchcensus.run(maps, regions=regions, region_table=True).table("region_table")["layer"]) == set(maps)
    bare = regions.geometry[0]
    patchcensus.run({"one": stripes, "same": stripes}, regions=bare, region_table=True)
    maps["ed50"] = write_map(tmp_path / "ed50.tif", STRIPES, crs="EPSG:23032", nodata=255)
    with pytest.raises(patchcensus.BadInput, match="maps differ in their CRS"):
        patchcensus.run(maps, regions=bare, region_table=True)


def test_b603_a_mask_that_ends_at_a_threshold_and_a_code_is_refused(invoke: Any, stripes: Any) -> None:
    invoke("import", stripes, "--reclass", "0..14=15,15..24=25,25..=40", "--to", "heights", check=True)
    refused = invoke("run", stripes, "--mask", "heights:..<25")
    assert refused.returncode == 2 and "the mask's import turned" in refused.stderr


@pytest.mark.parametrize("rules", [control("0..<15=1,15..<25=2,25..=3"), "0..<15=15,15..<25=25,25..=40"])
def test_b605_a_mask_keeps_the_sources_values_or_is_refused(invoke: Any, stripes: Any, rules: str) -> None:
    invoke("import", stripes, "--reclass", rules, "--to", "heights", check=True)
    expected = invoke("run", stripes, "--mask", f"{stripes}:..<25", "--format", "csv", check=True)
    masked = invoke("run", stripes, "--mask", "heights:..<25", "--format", "csv")
    assert masked.returncode == 2 or masked.stdout == expected.stdout


def test_b604_a_table_keeps_the_names_of_its_maps(tmp_path: Path) -> None:
    maps = [write_map(tmp_path / f"{name}.tif", STRIPES, nodata=255) for name in ("2020.1", "2020.10")]
    assert set(patchcensus.run(maps, grid=2, region_table=True).table("region_table")["layer"]) == {"2020.1", "2020.10"}
