#!/usr/bin/env bash
# Puts Helm and Kubernetes's servers into build-kubernetes, for the test of the chart. Debian has
# neither, so they come from conda-forge. Without a program that installs from there, that test is skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

folder=$PWD/build-kubernetes
packages=(kubernetes-helm=4.2.0 kubernetes-client=1.34.3 kubernetes-server=1.34.3)
[[ -e $folder/packages && $(<"$folder/packages") == "${packages[*]}" ]] && exit 0

if ! command -v micromamba >/dev/null; then
  echo "The Helm chart will not be tested; install micromamba for that." >&2
  exit 0
fi
echo "Installing ${packages[*]} into $folder" >&2
rm -rf "$folder"
micromamba create --yes --quiet --prefix "$folder" --override-channels --channel conda-forge "${packages[@]}" >&2
# Written last, so that an interrupted installation is repeated.
echo "${packages[*]}" >"$folder/packages"
