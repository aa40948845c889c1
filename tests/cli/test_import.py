"""The imported form: whole or absent, checksummed, sparse."""

import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from sample_maps import land, save


def files_in(folder):
    return sorted(path for path in Path(folder).rglob("*") if path.is_file())


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGINT])
def test_an_interrupted_import_does_not_look_whole_and_can_be_repeated(cli, how):
    # A mosaic whose last piece is a pipe that nobody writes to: the import cannot finish.
    save("first.tif", np.tile(land(256, 256), (8, 8)))
    pieces = "".join(
        f"""<SimpleSource><SourceFilename relativeToVRT="1">{name}</SourceFilename>
            <SrcRect xOff="0" yOff="0" xSize="2048" ySize="2048"/>
            <DstRect xOff="0" yOff="{2048 * i}" xSize="2048" ySize="2048"/></SimpleSource>"""
        for i, name in enumerate(["first.tif"] * 15 + ["last.tif"])
    )
    Path("map.vrt").write_text(
        f"""<VRTDataset rasterXSize="2048" rasterYSize="{2048 * 16}">
            <VRTRasterBand dataType="Byte" band="1">{pieces}</VRTRasterBand></VRTDataset>"""
    )
    subprocess.run(["mkfifo", "last.tif"], check=True)
    with subprocess.Popen(cli.command("import", "map.vrt", "--to", "imported")) as importing:
        deadline = time.monotonic() + 60
        while len(files_in(".")) == 2 and time.monotonic() < deadline:
            time.sleep(0.01)
        importing.send_signal(how)
    assert len(files_in(".")) > 2, "it was stopped before it had written anything"
    cli.refusal("run", "imported")

    Path("last.tif").unlink()
    Path("last.tif").symlink_to("first.tif")
    cli("import", "map.vrt", "--to", "imported")
    assert cli.census("imported") == cli.census("map.vrt")


def test_damage_to_any_file_is_an_error_and_never_a_number(cli):
    cli("import", save("map.tif", land(100, 1100)), "--to", "imported")
    plain = cli.census("imported")
    # A job reads only what it needs. Tiles need all the cells, a grid all the chips, and one class
    # all the graph.
    all_in_one = ("--reclass", ",".join(f"{each['class']}=1" for each in plain["classes"]))
    for file in files_in("imported"):
        needs_it = {".cells": ("--tile", 1024), ".chips": ("--grid", 90)}.get(file.suffix, all_in_one)
        whole = file.read_bytes()
        flips = [
            whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :]
            for at in (0, len(whole) // 2, len(whole) - 1)
        ]
        for damaged in flips + [whole[:-1], b""]:
            file.write_bytes(damaged)
            assert file.name in cli.refusal("run", "imported", *needs_it)
            assert cli.attempt("run", "imported").returncode == 2 or cli.census("imported") == plain
        file.unlink()
        cli.refusal("run", "imported", *needs_it)
        file.write_bytes(whole)


def test_regions_are_the_same_with_and_without_chips(cli):
    cli("import", save("map.tif", land(300, 400)), "--to", "whole")
    cli("import", "map.tif", "--to", "lean", "--no-chips")
    assert {file.suffix for file in files_in("lean")} == {"", ".cells", ".graph"}
    assert cli.census("lean", "--grid", 150) == cli.census("whole", "--grid", 150)


def test_empty_and_uniform_land_takes_no_room(cli):
    cells = np.zeros((8000, 8000), np.uint8)
    cells[4000:] = 5
    cli("import", save("map.tif", cells, 0, options=["COMPRESS=ZSTD"]), "--to", "imported")
    assert sum(file.stat().st_size for file in files_in("imported")) < 10_000
    assert cli.census("imported") == cli.census("map.tif")


def test_the_same_map_imports_to_the_same_bytes(cli):
    path = save("map.tif", np.tile(land(250, 250), (9, 9)))
    for threads in 1, 5:
        cli("import", path, "--to", threads, "--threads", threads)
    one, five = ({f.name: f.read_bytes() for f in files_in(folder)} for folder in ("1", "5"))
    assert one == five
