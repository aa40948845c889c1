"""A GeoPackage on the way must not change the CRS of the polygons."""

import pytest
from osgeo import ogr

from ..qgis_scripts import run_in_qgis
from ..small_maps import run_program, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

CONTROL = pytest.mark.control
IN_FEET = "+proj=utm +zone=15 +datum=NAD83 +units=us-ft"


@pytest.mark.parametrize("crs", [pytest.param("+proj=utm +zone=32 +datum=WGS84", marks=CONTROL),
                                 "+proj=utm +zone=32 +ellps=intl",
                                 "+proj=tmerc +lon_0=9 +k=1 +x_0=3500000 +ellps=bessel",
                                 "+proj=ob_tran +o_proj=longlat +o_lat_p=39.25 +lon_0=18 +datum=WGS84"])
def test_t70_python_places_polygons_here_as_on_a_cluster(in_python, shared_cluster, crs):
    write_map("land.tif")
    roster = shared_cluster.roster
    here, there = in_python(f"""
        import geopandas, shapely
        plots = geopandas.GeoSeries([shapely.box(503010, 5794010, 505010, 5796010)], crs=32632).to_crs({crs!r})
        cluster = patchcensus.Client({roster["servers"]!r}, {roster["token"]!r})
        answer = [each.digest.iloc[0] for each in (patchcensus.run("land.tif", regions=plots), cluster.run("land", regions=plots))]
    """)
    assert here == there


@pytest.mark.parametrize("crs", [pytest.param("EPSG:32165", marks=CONTROL), IN_FEET])
@pytest.mark.parametrize("words", [("--grid=100", "--regions-out"), ("--patches",)])
def test_t71_a_geopackage_keeps_a_crs_in_feet(crs, words):
    write_map("land.tif", transform=(1_640_000, 100, 0, 11_000_000, 0, -100), crs=crs)
    done = run_program("run", "land.tif", *words, "out.gpkg")
    assert done.returncode == 0, done.stderr
    package = ogr.Open("out.gpkg")
    assert package.GetLayer(0).GetSpatialRef().GetLinearUnits() == pytest.approx(0.3048006)


@pytest.mark.parametrize("crs", [pytest.param("EPSG:32165", marks=CONTROL), IN_FEET])
def test_t71_qgis_finds_polygons_in_feet(tmp_path, crs):
    write_map("land.tif", transform=(1_640_000, 100, 0, 11_000_000, 0, -100), crs=crs)
    assert run_in_qgis(tmp_path, """
        land = core.QgsRasterLayer("land.tif")
        plots = core.QgsVectorLayer("Polygon", "plots", "memory")
        plots.setCrs(land.crs())
        plot = core.QgsFeature()
        plot.setGeometry(core.QgsGeometry.fromRect(land.extent()))
        plots.dataProvider().addFeature(plot)
        out = processing.run("patchcensus:metricsbypolygon", {"INPUT": land, "POLYGONS": plots, "OUTPUT": "memory:"})
        try:
            processing.run("patchcensus:metricsbypolygon", {"INPUT": land, "POLYGONS": plots, "OUTPUT": "out.gpkg"})
            assert core.QgsVectorLayer("out.gpkg").crs().mapUnits() == land.crs().mapUnits()
        except core.QgsProcessingException as refusal:
            assert not land.crs().authid() and "a CRS that has a code" in str(refusal)
        print(json.dumps(next(out["OUTPUT"].getFeatures())["ta"] or 0), flush=True)
        os._exit(0)
    """) == pytest.approx(11148.4, abs=0.1)


def test_t71_r_finds_polygons_in_feet(in_r):  # noqa: F811
    write_map("land.tif", transform=(1_640_000, 100, 0, 11_000_000, 0, -100), crs=IN_FEET)
    assert in_r(f"""
        plot <- sf::st_as_sfc(sf::st_bbox(c(xmin = 1640000, ymin = 10970000, xmax = 1680000, ymax = 11000000), crs = sf::st_crs("{IN_FEET}")))
        answer <- with(census("land.tif", regions = plot, metrics = "ta"), value[level == "landscape"])
    """) == pytest.approx([11148.4], abs=0.1)


@pytest.mark.parametrize("projection", [pytest.param("laea", marks=CONTROL), "aeqd"])
def test_t72_a_cluster_takes_buffers_in_an_azimuthal_equidistant_crs(in_python, shared_cluster, projection):
    roster = shared_cluster.roster
    assert in_python(f"""
        import geopandas, shapely
        plots = geopandas.GeoSeries([shapely.Point(0, 0).buffer(1000)], crs="+proj={projection} +lat_0=52.31 +lon_0=9.08 +datum=WGS84")
        cluster = patchcensus.Client({roster["servers"]!r}, {roster["token"]!r})
        answer = float(cluster.run("land", regions=plots).landscape["ta"].iloc[0])
    """) == pytest.approx(314, abs=3)
