"""The imported form: whole or absent, checksummed, sparse."""

import shutil
import signal
import socket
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
    save("first.tif", np.tile(land(256, 256), (8, 8)))

    def write_mosaic(last):
        pieces = "".join(
            f"""<SimpleSource><SourceFilename relativeToVRT="{int(name == "first.tif")}">{name}</SourceFilename>
                <SrcRect xOff="0" yOff="0" xSize="2048" ySize="2048"/>
                <DstRect xOff="0" yOff="{2048 * i}" xSize="2048" ySize="2048"/></SimpleSource>"""
            for i, name in enumerate(["first.tif"] * 15 + [last])
        )
        Path("map.vrt").write_text(
            f"""<VRTDataset rasterXSize="2048" rasterYSize="{2048 * 16}">
                <VRTRasterBand dataType="Byte" band="1">{pieces}</VRTRasterBand></VRTDataset>"""
        )

    # The last piece is on a server that never answers: the import cannot finish.
    silent = socket.create_server(("127.0.0.1", 0))
    write_mosaic(f"http://127.0.0.1:{silent.getsockname()[1]}/last.tif")
    command = cli.command("import", "map.vrt", "--to", "imported", "--fill", "none")  # So no sample is read first.
    with silent, subprocess.Popen(command) as importing:
        deadline = time.monotonic() + 60
        while not (packs := list(Path("imported").glob("*.cells"))) and time.monotonic() < deadline:
            time.sleep(0.01)
        importing.send_signal(how)
    assert packs, "it was stopped before it had written anything"
    assert Path("imported").exists() == (how == signal.SIGKILL)
    cli.refusal("run", "imported")

    write_mosaic("first.tif")
    cli("import", "map.vrt", "--to", "imported")
    assert cli.census("imported") == cli.census("map.vrt")


def test_damage_to_any_file_is_an_error_or_heals_and_is_never_a_number(cli):
    cli("import", save("map.tif", land(600, 1100)), "--to", "imported")
    # A job reads only what it needs. Tiles need all the cells, and each reclass another part of the fold.
    all_in_one = ("--reclass", ",".join(f"{each['class']}=1" for each in cli.census("imported")["classes"]))
    expected = {job: cli.census("imported", *job) for job in (all_in_one, (), ("--grid", 90))}
    for file in files_in("imported"):
        whole = file.read_bytes()
        flips = [
            whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :]
            for at in (0, len(whole) // 8, len(whole) // 2, len(whole) - 1)
        ]
        for damaged in flips + [whole[:-1], b"", None]:
            file.unlink(missing_ok=True) if damaged is None else file.write_bytes(damaged)
            if file.parent.name == "index":
                assert {job: cli.census("imported", *job) for job in expected} == expected
            else:
                complaint = cli.refusal("run", "imported", "--tile", 1024)
                assert damaged is None or file.name in complaint
        file.write_bytes(whole)


def test_a_lost_index_is_built_again(cli):
    cli("import", save("map.tif", land(300, 400)), "--to", "imported")
    before = {file: file.read_bytes() for file in files_in("imported")}
    shutil.rmtree("imported/index")
    assert cli.census("imported") == cli.census("map.tif")
    assert {file: file.read_bytes() for file in files_in("imported")} == before


def test_a_map_that_release_0_1_imported_is_refused(cli):
    old = Path(__file__).parent.parent / "data" / "imported-by-0.1"
    message = cli.refusal("run", old)
    assert "another release" in message and "import" in message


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


@pytest.mark.parametrize("name", ["2020-0123456789abcdef.tif", "0-0123456789abcdef.cells", "index/0-0123456789abcdef.index3"])
def test_a_name_is_no_proof_that_an_import_wrote_a_file(cli, name):
    Path("folder", name).parent.mkdir(parents=True)
    Path("folder", name).write_text("the user's own")
    assert "not empty" in cli.refusal("synth", "--size", "9x9", "--to", "folder")


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_an_unfinished_import_has_its_folder_to_itself_and_spares_what_the_user_adds(cli, how):
    endless = "synth", "--size", "400000x400000", "--to", "new/folder", "--threads", 3
    small = "synth", "--size", "9x9", "--to", "new/folder"
    with subprocess.Popen(cli.command(*endless)) as importing:
        try:
            while not list(Path().glob("new/folder/index/*")):
                assert importing.poll() is None
                time.sleep(0.01)
            assert "Another import" in cli.attempt(*small).stderr
            Path("new/folder/index/notes.txt").write_text("the user's own")
        finally:
            importing.send_signal(how)
    assert "not empty" in cli.refusal(*small)
    assert how == signal.SIGKILL or files_in("new") == [Path("new/folder/index/notes.txt")]
    Path("new/folder/index/notes.txt").unlink()
    if how == signal.SIGTERM:
        Path("new/folder/index").rmdir()
    cli(*small)
    assert cli.census("new/folder")["landscape"]["cells"] == 81


def test_a_map_in_very_wide_strips_is_imported_in_parts_with_the_same_cells(cli):
    cells = np.tile(land(300, 1_000), 270)
    save("wide.tif", cells, options=["COMPRESS=DEFLATE", "BLOCKYSIZE=7"])
    cli("import", "wide.tif", "--to", "wide", "--threads", 2)
    assert cli.census("wide", "--threads", 2)["digest"] == cli.census("wide.tif", "--threads", 2)["digest"]
