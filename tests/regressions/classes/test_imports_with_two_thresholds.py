"""Two thresholds on one map are no change of the land."""

from ..described_maps import ask, call, land, tif


def test_n302_two_thresholds_make_up_no_loss_of_forest():
    tif("cover.tif", land(range(1, 101)), 255)

    def changes_between(name, *rules):
        for date, rule in enumerate(rules):
            assert call("import", "cover.tif", "--to", f"{name}{date}", "--reclass", rule).returncode == 0
        result = ask("change", f"{name}0", f"{name}1")
        return result and [each for each in result["transitions"] if each["from"] != each["to"]]

    assert not changes_between("closed", "..29=0,*=1", "..49=0,*=1")

    assert not changes_between("open", "..<30=0,*=1", "..<50=0,*=1")
