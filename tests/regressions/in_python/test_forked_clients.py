"""Processes that were forked from one that had talked to a cluster each get their own answers."""

import pytest

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

BEFORE_THE_FORK = [pytest.param(False, marks=pytest.mark.control, id="unused"), pytest.param(True, id="used")]
JOBS = range(1, 17)


@pytest.fixture(autouse=True)
def signed_in(shared_cluster, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(shared_cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])


@pytest.mark.parametrize("is_used", BEFORE_THE_FORK)
def test_l1_forked_python_processes_get_their_own_results(in_python, is_used):
    found = in_python(f"""
        import multiprocessing
        cluster = patchcensus.Client()
        def cells(number):
            try:
                return int(cluster.run("land", window=(0, 0, 10 * number, 10)).landscape["cells"][0])
            except Exception as error:
                return repr(error)
        answer = []
        for _ in range(3):
            if {is_used}:
                cluster.maps()
            with multiprocessing.get_context("fork").Pool(4) as pool:
                answer += pool.map(cells, {JOBS}, 1)
    """)
    assert found == 3 * [100 * number for number in JOBS]


@pytest.mark.parametrize("is_used", BEFORE_THE_FORK)
def test_l1_forked_r_processes_get_their_own_results(in_r, is_used):  # noqa: F811
    found = in_r(f"""
        land <- cluster_map("land")
        cells <- function(number) tryCatch(error = conditionMessage, {{
          round(census(land, window = c(0, 0, 10 * number, 10), metrics = "ta")$value / 0.09)
        }})
        answer <- do.call(c, lapply(1:3, function(...) {{
          if ({str(is_used).upper()}) cells(1)
          parallel::mclapply(1:16, cells, mc.cores = 4)
        }}))
    """)
    assert found == 3 * [[100 * number] for number in JOBS]
