"""The R package passes R's own check, whose tests are in r/tests, and agrees with landscapemetrics."""

import io
import os

import pandas as pd
from support.commands import ROOT, output_of


def test_r_cmd_check_has_no_remarks(new_cluster, tmp_path):
    cluster = new_cluster("--tls")
    # Otherwise the check asks CRAN for its list of packages.
    (tmp_path / "src/contrib").mkdir(parents=True)
    (tmp_path / "src/contrib/PACKAGES").touch()
    (tmp_path / "profile.R").write_text(f'options(repos = c(CRAN = "file://{tmp_path}"))\n')
    environment = os.environ | {
        "PATCHCENSUS": str(cluster.program),
        "PATCHCENSUS_SERVER": ",".join(cluster.roster["servers"]),
        "PATCHCENSUS_TOKEN": cluster.roster["token"],
        "PATCHCENSUS_CA_FILE": cluster.roster["ca_file"],
        "PATCHCENSUS_TEST_CLUSTER": "true",
        "R_PROFILE_USER": str(tmp_path / "profile.R"),
        "LC_ALL": "C.UTF-8",
    }
    output_of("R", "CMD", "build", ROOT / "r", cwd=tmp_path)
    (package,) = tmp_path.glob("patchcensus_*.tar.gz")
    report = output_of("R", "CMD", "check", "--no-manual", package, cwd=tmp_path, env=environment)
    assert "Status: OK" in report, report
    assert "FAIL 0 | WARN 0 | SKIP 0" in (tmp_path / "patchcensus.Rcheck/tests/testthat.Rout").read_text()


def test_the_figures_are_those_of_landscapemetrics(r_package, real_data):
    script = "write.csv(patchcensus::calculate_lsm(commandArgs(TRUE)), row.names = FALSE)"
    ours = pd.read_csv(io.StringIO(output_of("Rscript", "-e", script, real_data / "augusta_nlcd.tif")))
    ours = ours[~ours["metric"].str.startswith("circle")]  # Some of its circles are too small.

    theirs = pd.read_csv(real_data / "augusta_nlcd.lsm.8.csv")
    both = ours.merge(theirs, on=["level", "class", "metric"])
    assert both["metric"].nunique() >= 57
    pd.testing.assert_series_equal(both["value_x"], both["value_y"], check_names=False, rtol=1e-6)
    patches = pd.read_csv(real_data / "augusta_nlcd.lsm.8.patch.csv")
    for metric, rows in ours[ours["level"] == "patch"].groupby("metric"):
        found, expected = rows["value"].sort_values(), patches[metric].sort_values()
        pd.testing.assert_series_equal(found, expected, check_names=False, check_index=False, check_dtype=False)
