"""Codes are paired if they mean the same land, and only then."""

import numpy as np
import patchcensus
import pytest

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder  # noqa: F401
from ..small_maps import write_map
from .test_trends_of_imports import imports

pytestmark = pytest.mark.filterwarnings("ignore")


def control(*values):
    return pytest.param(*values, marks=pytest.mark.control)


def stripes(path, codes):
    return write_map(path, np.tile(np.array(codes, "u1"), (4, 1)), nodata=255)


@pytest.mark.parametrize("rest", [control("30..40"), "*"])
def test_s421_imports_that_differ_in_their_stars_show_no_change(cli, rest):
    maps = imports(cli, f"10=1,20=2,{rest}=1", f"10=1,20=2,{rest}=2")
    assert cli.attempt("change", *maps).returncode == 2
    with pytest.raises(patchcensus.BadInput, match="different land"):
        patchcensus.run(maps).trend("ca", of_class=1)


@pytest.mark.parametrize("later", [control("10=1,20=20"), "10=1"])
def test_s422_a_rule_that_one_import_lacks_makes_no_trend(cli, later):
    maps = imports(cli, "10=1,20=1", later)
    assert cli.attempt("change", *maps).returncode == 2
    with pytest.raises(patchcensus.BadInput, match="different land"):
        patchcensus.run(maps).trend("ca", of_class=1)


@pytest.mark.parametrize("job", ["--kind change", "--group forest=1"])
def test_s423_a_legend_of_colours_does_not_settle_saved_names(new_cluster, tmp_path, job):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    for name, forest, town in ("early", 1, 2), ("late", 2, 1):
        cluster.run("import", stripes(tmp_path / f"{name}.tif", [forest] * 3 + [town]), "--name", name)
        legend = {forest: {"name": "Forest"}, town: {"name": "Town"}}
        assert cluster.request("PUT", f"/v1/maps/{name}/legend", json={"legend": legend}).ok
    colours = tmp_path / "colours.csv"
    colours.write_text("class,name,colour\n1,,#ff0000\n")
    for more in [], ["--legend", colours]:
        assert "name their classes differently" in cluster.run("query", "early", "late", *job.split(), *more, check=False).stderr


@pytest.mark.parametrize("wetlands", ["", "90=4,95=4,"])
def test_s424_two_products_have_a_trend_once_their_classes_are_named(cli, wetlands):
    products = {"worldcover": ([10, 50, 80, 90], "10=1,50=2,80=3"), "nlcd": ([41, 22, 11, 90], "41..43=1,21..24=2,11=3")}
    for name, (codes, rules) in products.items():
        assert cli.attempt("import", stripes(f"{name}.tif", codes), "--to", name, "--reclass", f"{rules},{wetlands}*=5").returncode == 0
    with pytest.raises(patchcensus.BadInput, match="name them with --legend"):
        patchcensus.run(list(products)).trend("pland", of_class=1)
    assert list(patchcensus.run(list(products), legend={1: "Forest"}).trend("pland", of_class=1)[1]) == [25, 25]
