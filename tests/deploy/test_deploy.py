"""The package, the units, the alert rules and the completion, each judged by its own tool."""

import os

import pytest
from support.commands import ROOT, output_of

DEPLOY = ROOT / "deploy"


def test_the_alerts_fire_when_they_should_and_only_then():
    output_of("promtool", "check", "config", "prometheus.yml", cwd=DEPLOY / "prometheus")
    output_of("promtool", "test", "rules", "alerts_test.yml", cwd=DEPLOY / "prometheus")


def test_the_package_holds_a_working_program_and_sound_units(patchcensus_path, tmp_path):
    recipe = patchcensus_path.with_name("CPackConfig.cmake")
    if not recipe.exists():
        pytest.skip("the program under test is not in a build folder")
    output_of("cpack", "--config", recipe, "-B", tmp_path, cwd=recipe.parent)
    (package,) = tmp_path.glob("patchcensus_*.deb")
    depends = output_of("dpkg-deb", "--field", package, "Depends")
    assert "libgdal" in depends and "libnats" in depends and "etcd" not in depends

    output_of("dpkg-deb", "--extract", package, tmp_path)
    program = tmp_path / "usr/bin/patchcensus"
    output_of(program, "synth", tmp_path / "land.tif", "--size", "64x64")
    units = sorted((tmp_path / "usr/lib/systemd/system").iterdir())
    for unit in units:
        unit.write_text(unit.read_text().replace("ExecStart=patchcensus", f"ExecStart={program}"))
    assert len(units) == 4
    complaints = output_of("systemd-analyze", "verify", "--man=no", *units, with_errors=True)
    assert "patchcensus" not in complaints


@pytest.mark.parametrize(
    "typed, offered",
    [
        ("ver", "verify"),
        ("ledger ''", "backup restore take-over"),
        ("cluster up --dir up --work", "--workers"),
        ("run map.tif --connectivity ''", "4 8"),
        ("result ID --format j", "json"),
        ("run ''", ""),
        ("control --local", ""),
    ],
)
def test_bash_completes(patchcensus_path, typed, offered):
    script = f"""source {DEPLOY}/completion.bash
        COMP_WORDS=(patchcensus {typed}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
        _patchcensus; echo "${{COMPREPLY[*]}}" """
    path = f"{patchcensus_path.parent}:{os.environ['PATH']}"
    assert output_of("bash", "-c", script, env={"PATH": path}).strip() == offered
