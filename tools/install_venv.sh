#!/usr/bin/env bash
# Makes the virtual environment build-venv from requirements.txt, unless it is already up to date.
# It does not see Debian's Python modules, so neither set of packages can break the other.
set -euo pipefail
cd "$(dirname "$0")/.."

venv=build-venv
cmp --silent tools/requirements.txt $venv/requirements.txt && exit 0

echo "Installing tools/requirements.txt into $venv" >&2
/usr/bin/python3 -m venv --clear $venv
$venv/bin/pip install --quiet --disable-pip-version-check --no-deps --requirement tools/requirements.txt
$venv/bin/pip check >&2
# Copied last, so that an interrupted installation is repeated.
cp tools/requirements.txt $venv/
