"""Gathers the licence of everything in the wheel."""

import json
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
WEB = HERE.parents[1] / "web"
ZIG = HERE.parents[1] / "build-windows/root/wheels/ziglang"
DOCS = Path("/usr/share/doc")


def gather_licences(libraries, folder, cache):
    gather_listed_licences(libraries, folder, "bundled.txt", "NOTICE.txt")
    shutil.copytree(_go_licences(cache / "go"), folder / "go")
    _copy_npm_licences(folder / "npm")


def gather_listed_licences(libraries: list[str], folder: Path, list_name: str, notice_name: str) -> None:
    lines = (HERE / list_name).read_text().splitlines()
    rows = [line.split() for line in lines if line and not line.startswith("#")]
    if unlisted := set(libraries) - {name for name, _, _ in rows}:
        raise SystemExit(f"Check the licence of {', '.join(unlisted)}, and add it to {list_name}.")
    rows = [row for row in rows if row[0] in libraries or not row[0].startswith("lib")]
    for name, package, _ in rows:
        if package != "-":
            shutil.copy(ZIG / package if "/" in package else DOCS / package / "copyright", folder / f"{name}.txt")
    table = "".join(f"{name:18}{licence}\n" for name, _, licence in rows)
    (folder / "NOTICE.txt").write_text((HERE / notice_name).read_text() + table)
    shutil.copy(HERE.parents[1] / "LICENSE", folder)
    shutil.copytree("/usr/share/common-licenses", folder / "common-licenses")


def _go_licences(folder):
    """Go links statically, so installing the servers does not install their libraries' licences."""
    fields = "${Built-Using} ${Static-Built-Using} "
    listed = _output("dpkg-query", "--show", "-f", fields, "etcd-server", "etcd-client", "nats-server")
    sources = set(re.findall(r"(\S+) \(=", listed))
    if not (missing := {name for name in sources if not (folder / f"{name}.txt").exists()}):
        return folder
    folder.mkdir(parents=True, exist_ok=True)
    packages = _smallest_packages_of(missing)
    with tempfile.TemporaryDirectory() as scratch:
        download = ["apt-get", "-qq", "-o", "APT::Sandbox::User=", "download", *packages.values()]
        subprocess.run(download, cwd=scratch, check=True)
        for source, package in packages.items():
            (archive,) = Path(scratch).glob(f"{package}_*.deb")
            _output("dpkg-deb", "--extract", archive, scratch)
            shutil.copy(f"{scratch}{DOCS}/{package}/copyright", folder / f"{source}.txt")
    return folder


def _smallest_packages_of(sources):
    found = {source: [] for source in sources}
    for record in _output("apt-cache", "dumpavail").split("\n\n"):
        fields = dict(re.findall(r"^(Package|Source|Size): (\S+)", record, re.MULTILINE))
        if (source := fields.get("Source", fields.get("Package"))) in found:
            found[source].append((int(fields["Size"]), fields["Package"]))
    if unknown := [source for source, packages in found.items() if not packages]:
        raise SystemExit(f"apt knows no package of {', '.join(unknown)}; run apt-get update.")
    return {source: min(packages)[1] for source, packages in found.items()}


def _copy_npm_licences(folder):
    folder.mkdir()
    for path, package in json.loads((WEB / "package-lock.json").read_text())["packages"].items():
        if not path or package.get("dev") or not (WEB / path).is_dir():
            continue
        texts = [file.read_text() for file in sorted((WEB / path).glob("[Ll][Ii][Cc][Ee][Nn]*"))]
        name = path.rpartition("node_modules/")[2].replace("/", "-")
        (folder / f"{name}.txt").write_text("\n".join(texts) or package["license"])


def _output(*command):
    return subprocess.check_output(command, text=True)
