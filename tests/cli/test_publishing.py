"""A command's outputs appear together and whole, and replace only what they may."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import patchcensus
import pytest
from osgeo import gdal
from sample_maps import land, save

ALL_KINDS = ("--labels", "out/ids.tif", "--polygons", "out/shapes.shp", "--patches", "out/rows.csv")


@pytest.fixture(autouse=True)
def python_runs_this_program(patchcensus_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))


def contents(folder="."):
    """Without the day of writing, which a .dbf holds in its first bytes."""
    files = (each for each in Path(folder).iterdir() if each.is_file())
    return {each.name: each.read_bytes()[4 if each.suffix == ".dbf" else 0:] for each in files}


@contextlib.contextmanager
def held_up_job(cli, *words, **options):
    """A job that has begun all its outputs. It ends only when the pipe that it yields has been read."""
    save("map.tif", land(400, 400))
    os.mkfifo("pipe")
    command = cli.command("run", "map.tif", "--polygons", "pipe", "--threads", 2, *words)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, **options) as job:
        with open("pipe", "rb") as pipe:
            pipe.read(1000)
            yield job, pipe


@pytest.mark.parametrize("output, side", [
    ("out.shp", "out.dbf"), ("out.shp", "out.PRJ"), ("out.shp", "out.qix"), ("out.dbf", "out.shp"),
    ("out.gpkg", "out.gpkg-wal"), ("out.gpkg", "out.gpkg-journal"), ("out.sqlite", "out.sqlite-wal"),
    ("out.gml", "out.xsd"), ("out.gml", "out.gfs"), ("out.tif", "out.tif.aux.xml"), ("out.tif", "out.tif.ovr"),
])
def test_a_side_file_goes_with_overwrite_and_only_then(cli, output, side):
    job = "run", save("map.tif", land(20, 20)), "--labels" if output == "out.tif" else "--polygons", output
    Path(side).write_text("the user's own")
    assert side in cli.refusal(*job)
    cli(*job, "--overwrite")
    assert contents().get(side) != b"the user's own"


def test_synth_keeps_a_side_file_too(cli):
    Path("out.tif.aux.xml").write_text("the user's own")
    assert "out.tif.aux.xml" in cli.refusal("synth", "out.tif", "--size", "9x9")


def test_a_side_file_of_an_input_stays_even_with_overwrite(cli):
    gdal.Translate("land.asc", save("map.tif", land(20, 20)))
    assert "reads land.prj" in cli.refusal("run", "land.asc", "--polygons", "land.shp", "--overwrite")
    cli("run", "map.tif", "--polygons", "wards.shp")
    assert "reads wards." in cli.refusal("run", "map.tif", "--regions", "wards.shp", "--patches", "wards.dbf", "--overwrite")


@pytest.mark.parametrize("by_python", [False, True])
def test_pyramids_go_only_if_they_are_the_outputs(cli, by_python):
    def write(name):
        if by_python:
            patchcensus.run("map.tif", labels=True).save("labels", name, overwrite=True)
        else:
            cli("run", "map.tif", "--labels", name, "--overwrite")

    save("map.tif", land(40, 40))
    for name in "own.tif", "other.png":
        gdal.Translate(name, "map.tif")
        subprocess.run(["gdaladdo", "-q", "-ro", "--config", "USE_RRD", "YES", name, "2"], check=True)
    Path("paper.aux").write_text("\\relax")
    for name in "own.tif", "other.tif", "paper.tif":
        write(name)
    assert sorted(map(str, Path().glob("*.aux"))) == ["other.aux", "paper.aux"]


@pytest.mark.parametrize("name", ["ids.tif", "ids.tif.aux.xml", "points.dbf"])
def test_a_file_that_appears_meanwhile_stops_every_output(cli, name):
    with held_up_job(cli, "--labels", "ids.tif", "--patches", "points.shp") as (job, pipe):
        Path(name).write_text("another job's")
        pipe.read()
        assert name in job.stderr.read().decode()
    assert (job.returncode, sorted(os.listdir())) == (2, sorted([name, "map.tif", "pipe"]))
    assert Path(name).read_text() == "another job's"


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGABRT, signal.SIGSEGV, signal.SIGPIPE])
def test_a_signal_leaves_nothing(cli, how):
    def usual():
        signal.signal(how, signal.SIG_DFL)  # The tests may run under nohup.
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    with held_up_job(cli, "--labels", "ids.tif", "--patches", "points.gpkg", preexec_fn=usual) as (job, pipe):
        pipe.close() if how == signal.SIGPIPE else job.send_signal(how)
        assert job.wait(60) == -how
    assert sorted(os.listdir()) == ["map.tif", "pipe"]


def test_lack_of_memory_is_an_error_and_leaves_nothing(cli):
    cli("synth", "map.tif", "--size", "6000x6000", "--preset", "dense", "--threads", 2)
    limit = lambda: resource.setrlimit(resource.RLIMIT_DATA, (100 << 20, 100 << 20))
    job = "verify", "map.tif", "--labels", "out.tif", "--threads", 1  # It holds the whole map.
    assert "memory" in cli.refusal(*job, status=1, preexec_fn=limit)


@pytest.mark.parametrize("job", [("run", "map.tif", "--patches", "out.geojson"), ("synth", "out.tif", "--size", "600x600")])
def test_every_limit_on_memory_gives_an_output_or_an_error(cli, job):
    """Which allocation fails depends on the limit. Some are GDAL's, and some are for its threads."""
    save("map.tif", land(100, 100))
    for megabytes in range(30, 130, 4):
        limit = lambda: resource.setrlimit(resource.RLIMIT_DATA, (megabytes << 20, megabytes << 20))
        done = subprocess.run(cli.command(*job, "--threads", 3), capture_output=True, preexec_fn=limit, timeout=60)
        outputs = set(os.listdir()) - {"map.tif"}
        assert (done.returncode, bool(outputs)) in ((0, True), (1, False), (2, False)), (megabytes, done.stderr)
        assert all(name.startswith("out.") for name in outputs)
        for name in outputs:
            os.remove(name)


@pytest.fixture
def with_fault_at_rename(cli):
    """Runs a job that replaces three outputs, once for each rename. Gives what each run left."""
    if subprocess.run(["strace", "-o", os.devnull, "true"]).returncode != 0:
        pytest.skip("processes cannot be traced here")
    jobs = [("run", save(f"{seed}.tif", land(20, 20 + seed, seed=seed)), *ALL_KINDS, "--overwrite", "--threads", 1)
            for seed in (1, 2)]
    for job, folder in zip(jobs, ("old", "new")):
        os.mkdir("out")
        cli(*job)
        os.rename("out", folder)
    Path("old/shapes.qix").write_text("an index")

    def outcomes(fault):
        for call in "rename", "renameat2":
            for number in range(1, 100):
                shutil.rmtree("out", ignore_errors=True)
                shutil.copytree("old", "out")
                tracer = ["strace", "-o", "trace", "-e", f"trace=?{call}",
                          "-e", f"inject=?{call}:{fault}:when={number}"]
                status = subprocess.run(tracer + cli.command(*jobs[1]), capture_output=True).returncode
                if status == 0 and "INJECTED" not in Path("trace").read_text():
                    break
                yield status, contents("out")

    return outcomes


def test_a_kill_between_two_renames_leaves_no_mixture(with_fault_at_rename):
    old, new = contents("old"), contents("new")
    shapefile = lambda files: {name: text for name, text in files.items() if name.startswith("shapes.")}
    outcomes = list(with_fault_at_rename("signal=KILL"))
    assert len(outcomes) >= 6
    for _, found in outcomes:
        assert all(found[name] in (old[name], new[name]) for name in ("ids.tif", "rows.csv"))
        assert "shapes.shp" not in found or shapefile(found) in (shapefile(old), shapefile(new))


def test_a_rename_that_fails_takes_back_the_others(with_fault_at_rename):
    for status, found in with_fault_at_rename("error=EIO"):
        assert found == contents("new" if status == 0 else "old")
        assert not list(Path("out").glob(".*"))


def test_a_symbolic_link_is_replaced_and_its_target_stays(cli):
    job = "run", save("map.tif", land(20, 20)), "--patches"
    Path("kept").write_text("the target")
    for name, target in ("a.csv", "kept"), ("b.csv", "nowhere"), ("c.dbf", "kept"):
        os.symlink(target, name)
        output = name.replace(".dbf", ".shp")
        assert "--overwrite" in cli.refusal(*job, output)
        cli(*job, output, "--overwrite")
        assert not Path(name).is_symlink()
    assert Path("kept").read_text() == "the target" and not Path("nowhere").exists()


@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "link.csv"])
def test_a_table_has_stdout_to_itself(cli, name):
    job = "run", save("map.tif", land(40, 40)), "--threads", 1, "--patches"
    cli(*job, "control.csv")
    os.symlink("/dev/stdout", "link.csv")
    assert cli(*job, name) == Path("control.csv").read_text()
    Path("all.csv").write_text("earlier rows\n")
    with open("all.csv", "a") as out:
        done = subprocess.run(cli.command(*job, name), stdout=out, stderr=subprocess.PIPE, text=True, check=True)
    assert Path("all.csv").read_text() == "earlier rows\n" + Path("control.csv").read_text()
    assert "patches" in done.stderr


def test_a_descriptor_that_was_not_passed_is_no_output(cli):
    save("map.tif", land(9, 9))
    for number in range(3, 8):
        cli.refusal("run", "map.tif", "--labels", "ids.tif", "--patches", f"/dev/fd/{number}")


@pytest.mark.parametrize("trouble", ["full", "closed", "no reader"])
def test_trouble_with_stderr_changes_no_outcome(cli, trouble):
    def attempt(*words):
        reader, writer = os.pipe()
        os.close(reader)
        with open("/dev/full" if trouble == "full" else os.dup(writer), "w") as stderr:
            os.close(writer)
            close = (lambda: os.close(2)) if trouble == "closed" else None
            return subprocess.run(cli.command(*words), stdout=subprocess.PIPE, stderr=stderr, text=True, preexec_fn=close)

    job = "run", save("map.tif", land(9, 9)), "--reclass", "99=1", "--format", "csv"
    done = attempt(*job, "--patches", "out.csv")
    assert (done.returncode, done.stdout) == (0, cli(*job))
    assert "warning" not in Path("out.csv").read_text()
    assert attempt("run", "nothing.tif").returncode == 2
    assert attempt("import", "map.tif", "--to", "imported").returncode == 0


def test_python_and_the_program_know_each_others_styles_and_keep_an_edited_one(cli):
    def by_program(value):
        cli("run", "map.tif", "--labels", "out.tif", "--label-with", value, "--overwrite")

    def by_python(value):
        patchcensus.run("map.tif", labels=value).save("labels", "out.tif", overwrite=True)

    save("map.tif", land(20, 20))
    style = Path("out.qml")
    for first, second in (by_program, by_python), (by_python, by_program):
        style.unlink(missing_ok=True)
        first("cells")
        second("area")
        edited = style.read_text().replace("up to 10 ha", "small")
        assert "small" in edited
        style.write_text(edited)
        first("cells")
        assert style.read_text() == edited


def test_python_replaces_no_side_file_unasked(cli):
    result = patchcensus.run(save("map.tif", land(9, 9)), labels=True)
    Path("out.tif.ovr").write_text("the user's own")
    with pytest.raises(patchcensus.BadInput, match="out.tif.ovr"):
        result.save("labels", "out.tif")
    assert sorted(os.listdir()) == ["map.tif", "out.tif.ovr"]


def test_a_crash_within_malloc_leaves_no_hidden_folder(cli):
    """One crash in five is there. One that hits the very making or removing of a folder may still leave it."""
    save("map.tif", land(700, 700))
    job = cli.command("run", "map.tif", "--threads", 2, "--overwrite", "--polygons", "p.shp", "--patches", "t.gpkg")
    leavings = 0
    for moment in range(28):
        with subprocess.Popen(job, stdout=subprocess.DEVNULL,
                              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (0, 0))) as running:
            while running.poll() is None and not list(Path().glob(".patchcensus-*")):
                time.sleep(0.005)
            time.sleep(0.015 * moment)
            running.send_signal(signal.SIGSEGV)
        leavings += bool([shutil.rmtree(each) for each in Path().glob(".patchcensus-*")])
    assert leavings <= 2
