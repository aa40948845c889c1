"""Real maps, against known digests and against the tables that FRAGSTATS printed for them."""

import pytest
from program import disagreements, metrics_of, read_csv

KNOWN = {
    ("augusta_nlcd", 4): (28_840, "e65d4e8d5b35031f"),
    ("augusta_nlcd", 8): (17_141, "010a71f0421ef2ec"),
    ("landscape", 4): (30, "4b86f859be47aaac"),
    ("landscape", 8): (28, "8d8bfcd15d7589b5"),
    ("worldcover_ecuador_10m", 4): (154_642, "326c9d4175167732"),
    ("worldcover_ecuador_10m", 8): (127_675, "1c125e0db36a75e4"),
    ("worldcover2021_saotome_10m", 4): (14_593, "ea402d4a003184c2"),
    ("worldcover2021_saotome_10m", 8): (12_921, "ecdea7147573348d"),
    ("nlcd_rhodeisland_30m", 4): (369_354, "ffff8b8478e7b0ab"),
    ("nlcd_rhodeisland_30m", 8): (274_607, "9f071d1d63b39e2d"),
}

PATCH_METRICS = ["para", "shape", "frac", "circle", "contig", "gyrate", "enn"]

# FRAGSTATS misses some cores, and landscapemetrics draws some circles too small.
FAULTY_IN_FRAGSTATS = set("cai core cpland dcad dcore ndca tca".split())
FAULTY_IN_LANDSCAPEMETRICS = {"circle"}


def published(path, left_out):
    return {
        (int(row["class"]) if row["level"] == "class" else None, row["metric"]): number(row["value"])
        for row in read_csv(path)
        if row["metric"].split("_")[0] not in left_out
    }


def unit_of(name):
    """The simulated landscape has no CRS, and its coordinates could be degrees."""
    return ["--map-units"] if name == "landscape" else []


def number(text):
    return None if text in ("", "NA") else float(text)


@pytest.mark.parametrize("name, connectivity", KNOWN)
def test_both_labelers_give_the_known_digest(cli, real_data, name, connectivity):
    job = real_data / f"{name}.tif", "--connectivity", connectivity
    result = cli.census(*job)
    assert (result["landscape"]["metrics"]["np"], result["digest"]) == KNOWN[name, connectivity]
    assert cli.census(*job, verb="verify") == result


@pytest.mark.parametrize("name", ["augusta_nlcd", "landscape"])
def test_metrics_match_fragstats_to_its_four_decimals(cli, real_data, name):
    expected = published(real_data / f"{name}.fragstats.8.csv", FAULTY_IN_FRAGSTATS)
    found = metrics_of(cli.census(real_data / f"{name}.tif", *unit_of(name), "--metrics", "everything"))
    assert len(expected) > 100
    assert disagreements(found, expected, abs=0.500001e-4) == {}


def test_patches_match_fragstats_one_by_one(cli, real_data):
    job = "--patches", "patches.csv", "--patch-metrics", ",".join(PATCH_METRICS), "--tile", 100
    cli("run", real_data / "augusta_nlcd.tif", *job)
    ours = sorted(read_csv("patches.csv"), key=lambda row: (int(row["row"]), int(row["col"])))
    theirs = read_csv(real_data / "augusta_nlcd.fragstats.8.patch.csv")
    theirs.sort(key=lambda row: int(row["pid"]))
    assert [(p["class"], round(float(p["area_ha"]), 4), float(p["perimeter_m"])) for p in ours] == [
        (p["class"], float(p["area"]), float(p["perim"])) for p in theirs
    ]
    for name in PATCH_METRICS:
        found, expected = ({i: number(p[name]) for i, p in enumerate(t)} for t in (ours, theirs))
        assert disagreements(found, expected, abs=0.500001e-4) == {}, name


@pytest.mark.parametrize("connectivity", [4, 8])
@pytest.mark.parametrize("name", ["augusta_nlcd", "landscape"])
def test_the_other_convention_matches_landscapemetrics(cli, real_data, name, connectivity):
    job = "--connectivity", connectivity, "--convention", "landscapemetrics", *unit_of(name)
    table = "--patches", "patches.csv", "--patch-metrics", "all", "--tile", 100
    result = cli.census(real_data / f"{name}.tif", *job, "--metrics", "everything", *table)
    tables = real_data / f"{name}.lsm.{connectivity}"
    expected = published(f"{tables}.csv", FAULTY_IN_LANDSCAPEMETRICS)
    assert disagreements(metrics_of(result), expected, rel=1e-9, abs=1e-11) == {}

    # Its patches are numbered in another order, so compare each class's sorted values.
    ours, theirs = read_csv("patches.csv"), read_csv(f"{tables}.patch.csv")
    for metric in {*PATCH_METRICS, "cai"} - FAULTY_IN_LANDSCAPEMETRICS:
        found, expected = (
            [v for _, v in sorted((int(p["class"]), number(p[metric]) or 0) for p in patches)]
            for patches in (ours, theirs)
        )
        assert found == pytest.approx(expected, rel=1e-9), metric
