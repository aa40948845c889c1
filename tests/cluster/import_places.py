"""The three ways to import: into folders, by upload, and by the workers."""

import json
import os
from pathlib import Path

import pytest
from program import Program

WAYS = ["folder", "upload", "workers"]


class Place:
    """Imports and counts in one of those ways. The test works in a folder that the workers may read."""

    def __init__(self, way, program):
        self.way, self.cli = way, program

    def source(self, name):
        return f"file://{Path.cwd()}/{name}" if self.way == "workers" else name

    def target(self, name):
        return ["--to", name] if self.way == "folder" else ["--name", name, "--overwrite"]

    def add(self, source, name, *options):
        self.cli("import", self.source(source), *self.target(name), *options)

    def refusal(self, source, name, *options):
        done = self.cli.attempt("import", self.source(source), *self.target(name), *options)
        assert done.returncode == 2, done.stderr
        return done.stderr

    def census(self, name, *options):
        return self.cli.census(name, *options, verb="run" if self.way == "folder" else "query")

    def digest(self, name, *options):
        return self.census(name, *options)["digest"]

    def digest_of_file(self, name, *options):
        return self.cli.census(name, "--fill=none", *options)["digest"]

    def names(self):
        if self.way == "folder":
            return os.listdir()
        return [each["name"] for each in json.loads(self.cli("maps", "--format=json"))["maps"]]


@pytest.fixture(scope="module")
def reading_cluster(new_module_cluster, tmp_path_factory):
    allowed = json.dumps([f"file://{tmp_path_factory.getbasetemp()}/"])
    return new_module_cluster("--control-nodes", 1, "--set", f"import_url_prefixes={allowed}", workers=1)


@pytest.fixture(params=WAYS)
def place(request, patchcensus_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    if request.param != "folder":
        roster = request.getfixturevalue("reading_cluster").roster
        monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(roster["servers"]))
        monkeypatch.setenv("PATCHCENSUS_TOKEN", roster["token"])
    return Place(request.param, Program(patchcensus_path))


def only(*ways):
    return pytest.mark.parametrize("place", ways, indirect=True)
