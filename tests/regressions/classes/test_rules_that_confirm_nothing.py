"""A job's ordinary reclass does not say that two imports agree."""

from ..described_maps import ask, call, land, tif


def test_n301_a_reclass_of_single_codes_makes_up_no_change():
    tif("land.tif", land([10, 20, 30, 40]), 0)
    assert call("import", "land.tif", "--to", "plain").returncode == 0
    assert call("import", "land.tif", "--to", "merged", "--reclass", "20=10").returncode == 0

    def changes_under(rules):
        result = ask("change", "plain", "merged", "--reclass", rules)
        return result and [each for each in result["transitions"] if each["from"] != each["to"]]

    assert not changes_under("10=1,20..40=2")

    assert not changes_under("10=1,20=2,30=2,40=2")
