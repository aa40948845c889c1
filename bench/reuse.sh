#!/bin/bash
# bench/reuse.sh PROGRAM FOLDER: what each remembered thing saves, in ms of one core for a job.
# PROGRAM is built from bench/reuse.cpp. FOLDER was imported with --for-regions, and is not changed.
set -euo pipefail
program=$1
copies=$(mktemp -d "$2.XXXXXX")
trap 'rm -r "$copies"' EXIT
cp -al "$2" "$copies/chips"
cp -al "$2" "$copies/cells"
rm "$copies"/cells/index/*.chips*

ms() {
  rm -f "$copies"/*/index/part-*
  "$program" "$copies/$1" "${@:2}" | awk 'END { print $1 " (" $6 " kB)" }'
}
race() {  # Shapes, a legend, and the number of jobs without reuse and with it.
  local off='{"no_reuse": true}'
  echo "$1, $2: cells $(ms cells "$1" "$2" "$3" "$off"), chips $(ms chips "$1" "$2" "$3" "$off")," \
    "reuse $(ms cells "$1" "$2" "$4")${5:+, both $(ms chips "$1" "$2" "$4")}"
}

race whole new 20 20
race whole none 20 20
for legend in habitat none; do
  race windows $legend 12 80 both
  race polygons $legend 12 100 both
done
race districts new 2 8
for shapes in farms towns; do
  echo "mesh_cbc of $shapes: $(ms chips $shapes none 60 '{"metrics": ["default", "mesh_cbc"]}')"
done
