"""The page gives the numbers, names and units of the command line."""

import json
import shutil
import subprocess
import zipfile
from pathlib import Path

import geopandas
import numpy as np
import pytest
from ground_truth import Sheet
from osgeo import gdal, ogr

from ..small_maps import LAND, ROOT, cells_by_class, census_or_none, crs_named, last_line_as_json, plot, run_program, write_map


@pytest.fixture
def on_the_page(shared_cluster):
    """Runs steps in a browser that is signed in and shows `place`, and gives what they return."""
    frame = """
        const { chromium } = require(process.env.PLAYWRIGHT);
        (async () => {
          const browser = await chromium.launch({ executablePath: process.env.BROWSER, args: ["--disable-gpu"] });
          try {
            const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
            await page.addInitScript((token) => sessionStorage.setItem("patchcensus-token", token), process.env.TOKEN);
            await page.goto(process.env.ADDRESS);
            const link = page.locator(".findings:not(.outdated)").getByTitle("This job's own address");
            const alert = page.getByRole("alert");
            // Keeps what the page shows as a job. Null if the page complains.
            const shownJob = async () => {
              await page.waitForTimeout(1000);
              await page.locator(".findings:not(.outdated)").or(alert).first().waitFor();
              if (await alert.count()) return null;
              const numbers = async () => (await page.locator(".metrics").allInnerTexts()).join();
              const shown = await numbers();
              if (!(await link.count())) await page.getByRole("button", { name: "Keep as a job" }).click();
              const address = await link.getAttribute("href");
              if ((await numbers()) !== shown) throw new Error("The job has other numbers than the page showed.");
              return address.split("/").pop();
            };
            const drop = async (file) => {
              await shownJob();
              await page.getByRole("button", { name: "Polygons or points" }).click();
              await page.getByLabel("choose one").setInputFiles(file);
              await page.getByText(/\\d+ features?/).or(alert).first().waitFor();
              return shownJob();
            };
            console.log(JSON.stringify(await (async () => { STEPS })()));
          } finally {
            await browser.close();
          }
        })();
    """

    def run(place, steps):
        Path("steps.cjs").write_text(frame.replace("STEPS", steps))
        roster = shared_cluster.roster
        return last_line_as_json(
            ["node", "steps.cjs"], PLAYWRIGHT=str(ROOT / "web/node_modules/@playwright/test"),
            BROWSER=shutil.which("chromium"), TOKEN=roster["token"], ADDRESS=f"{roster['servers'][0]}/#/{place}")

    return run


def result_of(cluster, job):
    assert cluster.wait(job)["state"] == "done"
    return cluster.request("GET", f"/v1/jobs/{job}/result").json()


def test_i10_the_page_names_groups_as_the_job_did(shared_cluster, on_the_page):
    job = shared_cluster.submit({"raster": "land", "group": {"2020": [1], "1990": [2, 3, 4]}, "metrics": ["ca"]})
    expected = {each["name"]: each["metrics"]["ca"] for each in result_of(shared_cluster, job)["classes"]}
    shown = on_the_page(f"jobs/{job}", """
        await page.locator(".cells canvas").first().waitFor();
        const rows = page.locator(".metrics tbody tr");
        await rows.first().waitFor();
        return rows.evaluateAll((all) => all.map((row) => [row.cells[0].innerText.trim(), Number(row.cells[1].title)]));
    """)
    assert dict(shown) == expected


def test_i11_one_class_against_the_rest_is_that_class_alone(shared_cluster, on_the_page):
    job = on_the_page("maps/land", """
        await shownJob();
        for (const name of ["Class 1", "Class 2"]) await page.getByLabel(name, { exact: true }).selectOption("Leave out");
        const button = page.getByLabel("Set class 1 against the rest");
        if (await button.isDisabled()) return null;
        await button.click();
        return shownJob();
    """)
    assert job and cells_by_class(result_of(shared_cluster, job))[1] == np.sum(LAND == 1)


def cancelled_job(cluster, request):
    workers = cluster.names("worker")
    cluster.freeze(*workers)
    try:
        job = cluster.submit({"raster": "land", **request})
        assert cluster.request("POST", f"/v1/jobs/{job}/cancel").ok
    finally:
        cluster.thaw(*workers)
    assert cluster.wait(job)["state"] == "failed"
    return job


RUN_AGAIN = """
    await page.getByText("This job has no result").waitFor();
    const again = page.getByRole("link", { name: "Change and run again" });
    if (!(await again.count())) return null;
    await again.click();
"""


def test_i12_running_a_cancelled_job_again_keeps_its_reclass(shared_cluster, on_the_page):
    first = cancelled_job(shared_cluster, {"reclass": {str(code): code % 2 for code in range(1000)}})
    job = on_the_page(f"jobs/{first}", RUN_AGAIN + "return shownJob();")
    assert job and sorted(cells_by_class(result_of(shared_cluster, job))) == [0, 1]


def test_i12_whole_map_in_the_form_means_the_whole_map(shared_cluster, on_the_page):
    first = cancelled_job(shared_cluster, {"bbox": [500_000, 5_791_000, 503_000, 5_794_000]})
    job = on_the_page(f"jobs/{first}", RUN_AGAIN + """
        await page.getByRole("button", { name: "Whole map" }).click();
        return shownJob();
    """)
    assert job and result_of(shared_cluster, job)["landscape"]["cells"] == LAND.size


def write_layer(path, named_shapes, name_type=ogr.OFTString):
    driver = ogr.GetDriverByName("GPKG" if path.endswith(".gpkg") else "ESRI Shapefile")
    file = driver.CreateDataSource(path)
    layer = file.CreateLayer("plots", crs_named("EPSG:32632"), ogr.wkbPolygon)
    layer.CreateField(ogr.FieldDefn("name", name_type))
    for name, shape in named_shapes:
        feature = ogr.Feature(layer.GetLayerDefn())
        feature["name"] = name
        feature.SetGeometry(ogr.CreateGeometryFromJson(json.dumps(shape)))
        layer.CreateFeature(feature)


def regions_of(result):
    return [(each["region"], each["landscape"]["cells"]) for each in result["regions"]]


def test_i13_the_page_reads_a_shapefile_by_its_index(shared_cluster, on_the_page):
    write_layer("plots.shp", [(name, plot(i)) for i, name in enumerate("abc")])
    # An editor appends a shape that has grown, points the index there, and leaves the old one.
    file = gdal.OpenEx("plots.shp", gdal.OF_UPDATE | gdal.OF_VECTOR, open_options=["AUTO_REPACK=NO"])
    feature, shape = file.GetLayer(0).GetFeature(0), ogr.CreateGeometryFromJson(json.dumps(plot(0, 900)))
    shape.Segmentize(500)
    feature.SetGeometry(shape)
    file.GetLayer(0).SetFeature(feature)
    del feature, file
    with zipfile.ZipFile("plots.zip", "w") as archive:
        for ending in ("shp", "shx", "dbf", "prj"):
            archive.write(f"plots.{ending}")
    expected = regions_of(census_or_none(write_map("land.tif"), "--regions=plots.shp"))
    assert expected == [("a", 3000), ("b", 10_000), ("c", 10_000)]
    job = on_the_page("maps/land", 'return drop("plots.zip");')
    assert job and regions_of(result_of(shared_cluster, job)) == expected


def test_i13_the_page_keeps_every_digit_of_a_regions_number(shared_cluster, on_the_page):
    numbers = [617700169958293503, 617700169958031359]  # Two cells of the H3 grid.
    write_layer("plots.gpkg", [(number, plot(i)) for i, number in enumerate(numbers)], ogr.OFTInteger64)
    expected = regions_of(census_or_none(write_map("land.tif"), "--regions=plots.gpkg"))
    assert [name for name, _ in expected] == list(map(str, numbers))
    job = on_the_page("maps/land", 'return drop("plots.gpkg");')
    assert job and regions_of(result_of(shared_cluster, job)) == expected


def test_i14_the_table_gives_the_units_of_the_convention():
    words = ["run", write_map("land.tif"), "--metrics=para_mn,dcore_mn"]
    usual, theirs = run_program(*words).stdout, run_program(*words, "--convention=landscapemetrics").stdout
    assert "para_mn (m/ha)" in usual and "dcore_mn (ha)" in usual
    assert "para_mn (m/ha)" not in theirs and "dcore_mn (ha)" not in theirs, theirs


def test_i14_the_page_gives_the_units_of_the_convention(shared_cluster, on_the_page):
    job = shared_cluster.submit({"raster": "land", "convention": "landscapemetrics", "metrics": ["para_mn"]})
    assert result_of(shared_cluster, job)["landscape"]["metrics"]["para_mn"] < 0.1  # Metres for each m².
    heading = on_the_page(f"jobs/{job}", 'return page.locator(".metrics thead").innerText();')
    assert "m/ha" not in heading


RUN_DONE_JOB_AGAIN = """
const { chromium } = require("playwright-core");
(async () => {
  const [server, token, job, executablePath] = process.argv.slice(1);
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu"] });
  try {
    const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
    await page.goto(`${server}/#/jobs/${job}`);
    await page.getByLabel("Your token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByRole("button", { name: "Copy a link" }).waitFor();
    const again = page.getByRole("link", { name: "Change and run again" });
    if ((await again.count()) === 0) return console.log("{}");
    await again.click();
    await page.getByRole("button", { name: "Keep as a job" }).click();
    const shown = page.locator(".findings:not(.outdated)").getByTitle("This job's own address");
    await shown.or(page.getByRole("alert")).first().waitFor({ timeout: 60000 });
    console.log(JSON.stringify((await shown.count())
      ? { job: (await shown.getAttribute("href")).split("/").pop() }
      : { alert: await page.getByRole("alert").first().innerText() }));
  } finally {
    await browser.close();
  }
})();
"""


@pytest.mark.parametrize("regions", ["points with radii", "countries round the pole"])
def test_k23_the_page_runs_a_job_again_as_it_was(new_cluster, tmp_path, regions):
    """The page may also withhold the button. With plain polygons this passes."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.run("import", Sheet("EPSG:3413", (-5e6, -5e6, 5e6, 5e6), 200, 200).save(tmp_path / "map.tif"), "--name", "map")
    if regions == "points with radii":
        plots = geopandas.GeoDataFrame({"name": ["plot"]}, geometry=geopandas.points_from_xy([20], [70]), crs=4326)
        plots.to_file(tmp_path / "plots.gpkg")
        words = "--points", tmp_path / "plots.gpkg", "--radii", "500km", "--map-units"
    else:
        words = "--regions", next(Path(geopandas.__file__).parents[1].glob("**/naturalearth_lowres.shp"))
    first = cluster.run("submit", "map", *words, "--metrics", "np").stdout.strip()
    assert cluster.wait(first)["state"] == "done"
    roster = cluster.roster
    said = json.loads(subprocess.check_output(
        ["node", "-e", RUN_DONE_JOB_AGAIN, roster["servers"][0], roster["token"], first, shutil.which("chromium")],
        cwd=ROOT / "web", timeout=100))

    def figures(job):
        result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
        return [(each["digest"], cells_by_class(each)) for each in result.get("regions", [result])]

    assert "alert" not in said, said["alert"]
    assert figures(said.get("job", first)) == figures(first)
