"""An option that changes nothing is not passed over in silence."""

from pathlib import Path

import pytest

from ..small_maps import write_map


@pytest.mark.parametrize("ending", [pytest.param("parquet", marks=pytest.mark.control), "csv"])
def test_r302_geoparquet_changes_the_table_or_is_remarked_on(invoke, ending):
    write_map("land.tif")
    plain, asked = Path(f"plain.{ending}"), Path(f"asked.{ending}")
    invoke("run", "land.tif", "--threads", 1, "--patches", plain, check=True)
    done = invoke("run", "land.tif", "--threads", 1, "--patches", asked, "--geoparquet")
    assert "geoparquet" in done.stderr.lower() or asked.stat().st_size > plain.stat().st_size
