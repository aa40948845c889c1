#!/usr/bin/env bash
# Unpacks the arm64 builds of the libraries in packages.txt into build-arm/root, and installs nothing.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD/build-arm/root

libraries=$(sed -n '/^\[build\]/,/^$/p' tools/packages.txt | grep -oE '[^ ]+-dev\b' | paste -sd,)
[[ -e $root/libraries.txt && $(<"$root/libraries.txt") == "$libraries" ]] && exit 0

rm -rf "$root"
mkdir -p "$root"
# The root's apt treats dates as this machine's does.
mapfile -t options < <(apt-config dump | sed -n 's/^Acquire::Check-/--aptopt=&/p')
mmdebstrap --quiet --variant=extract --architectures=arm64 --include="$libraries" "${options[@]}" \
  "$(sed -n 's/^VERSION_CODENAME=//p' /etc/os-release)" "$root"

# An absolute link would lead out of the root. Nor has any script run, to choose among alternatives.
find "$root" -lname '/*' -printf '%l\0%p\0' | while IFS= read -rd '' target && IFS= read -rd '' link; do
  ln -sfn "$root$target" "$link"
done
cd "$root/usr/lib/aarch64-linux-gnu"
ln -sf blas/libblas.so.3 lapack/liblapack.so.3 .
find . -name '*.a' -size +2M -delete
echo "$libraries" >"$root/libraries.txt"
