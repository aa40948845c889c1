"""What was drawn on one year stays in the reader's hands in every other."""

import json
from urllib.parse import quote

import pytest
from shapely.geometry import box, mapping

from ..in_python.test_what_objects_know import X, Y, halves, write_map
from ..page.test_page import on_the_page  # noqa: F401


@pytest.mark.parametrize("series, epsg", [pytest.param("alike", 32632, marks=pytest.mark.control), ("unlike", 25832)])
def test_c209_a_planting_can_be_undone_after_a_change_in_a_year_with_another_crs(shared_cluster, request, series, epsg):
    for year, crs in (2000, 32632), (2020, epsg):
        write_map(f"{year}.tif", halves(), epsg=crs)
        shared_cluster.run("import", f"{year}.tif", "--name", f"{series}_{year}")
    planting = {"type": "Feature", "id": 1, "properties": {"class": 41}, "geometry": mapping(box(X, Y - 200, X + 200, Y))}
    edits = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}}, "features": [planting]}
    form = quote(json.dumps({"edits": edits}))
    assert request.getfixturevalue("on_the_page")(f"maps/{series}_2000?census={form}", """
        const slideTo = async (step, year) => {
          await page.getByLabel("Year", { exact: true }).fill(step);
          await page.getByRole("heading", { name: year }).waitFor();
        };
        const undo = page.getByRole("button", { name: "Undo" });
        const atFirst = await undo.isEnabled();
        await slideTo("1", "_2020");
        await page.getByRole("combobox", { name: "Class 21", exact: true }).selectOption("Leave out");
        await slideTo("0", "_2000");
        return [atFirst, await undo.isEnabled()];
    """) == [True, True]
