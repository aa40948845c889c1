"""A page on another site may send each header that the API asks its clients for."""

import pytest

SITE = "https://maps.example.org"


@pytest.mark.parametrize("header", [pytest.param("idempotency-key", marks=pytest.mark.control), "patchcensus-try"])
def test_h314_a_browser_may_number_its_tries(small, header):
    cluster = small("--set", f'cors_origins=["{SITE}"]')
    asked = {"Origin": SITE, "Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": header}
    assert header in cluster.request("OPTIONS", "/v1/jobs", headers=asked).headers["Access-Control-Allow-Headers"].lower()
