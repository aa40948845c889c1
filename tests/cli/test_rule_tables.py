"""A reclass or groups from the columns of a CSV file."""

import subprocess
from pathlib import Path

import patchcensus
import pytest
from sample_maps import save, squares

TABLE = "VALUE,EVT_NAME,EVT_PHYS,CODE\n7011,\"Aspen, wet\",Hardwood,1\n7012,Pine,Conifer,2\n7013,Oak,Hardwood,1\n7292,Water,Wässer,nodata\n"
RULES = "7011=1,7012=2,7013=1,7292=nodata"


@pytest.fixture
def digest(cli):
    save("evt.tif", squares([7011, 7012, 7013, 7292], dtype="u2"))
    Path("evt.csv").write_text(TABLE)
    return lambda *options: cli.census("evt.tif", *options)["digest"]


@pytest.mark.parametrize("saved", [
    TABLE.encode(), TABLE.encode("utf-8-sig"),
    TABLE.replace("\n", "\r\n\r\n").encode(), TABLE.replace(",", ";").encode(), TABLE.rstrip().encode(),
], ids=range(5))
def test_a_table_as_people_save_it_gives_the_same_rules(cli, digest, saved):
    Path("evt.csv").write_bytes(saved)
    assert digest("--reclass", "evt.csv:value:CODE") == digest("--reclass", RULES)
    groups = cli.census("evt.tif", "--group", "evt.csv:VALUE:EVT_PHYS")["classes"]
    assert [each["name"] for each in groups] == ["Hardwood", "Conifer", "Wässer"]


@pytest.mark.parametrize("header", ["", "from,to\n"])
def test_two_columns_need_no_titles(digest, header):
    Path("two.csv").write_text(header + "7011,1\n7012..7013,2\n*,3\n")
    assert digest("--reclass", "two.csv") == digest("--reclass", "7011=1,7012..7013=2,*=3")


@pytest.mark.parametrize(("table", "more", "words"), [
    ("evt.csv", "", "two columns"), ("evt.csv:VALUE:KIND", "", "'EVT_PHYS'"), ("evt.csv:VALUE:EVT_PHYS", "", "--group"),
    ("none.csv", "", "cannot be read"), ("evt.csv:VALUE:CODE", "7011,a,b,2\n", "7011"), ("evt.csv:VALUE:CODE", "7,a,b,\n", "line 6"),
])
def test_a_table_that_gives_no_clear_rules_is_refused(cli, digest, table, more, words):
    Path("evt.csv").write_text(TABLE + more)
    assert words in cli.refusal("run", "evt.tif", "--reclass", table)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_names_in_another_encoding_are_refused(cli, digest, encoding):
    Path("evt.csv").write_bytes(TABLE.encode(encoding))
    assert "UTF-8" in cli.refusal("run", "evt.tif", "--group", "evt.csv:VALUE:EVT_PHYS")


def test_python_and_r_take_a_table(digest, r_package):
    assert patchcensus.run("evt.tif", reclass="evt.csv:VALUE:CODE").document["digest"] == digest("--reclass", RULES)
    script = 'cat(unique(patchcensus::census("evt.tif", group = "evt.csv:VALUE:EVT_PHYS", metrics = "ca")$class))'
    assert subprocess.check_output(["Rscript", "-e", script], text=True) == "1 2 3"
