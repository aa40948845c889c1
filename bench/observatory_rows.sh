#!/bin/bash
# Runs several steps of observatory.py on one local cluster, and prints only the gist of each.
#
#   bench/observatory_rows.sh PROGRAM FOLDER SIDE 'farm' 'windows --rate 10000' 'mix --rate 1000 --overload'
#
# FOLDER keeps the maps for further runs.
set -euo pipefail
program=$1 folder=$2 side=$3
shift 3
settings=(--workers 8 --set "worker_cores=$((($(nproc) + 7) / 8))")
[ -e "$folder/cluster.json" ] && settings=()
trap '"$program" cluster down --dir "$folder" >/dev/null 2>&1' EXIT
eval "$("$program" cluster up --dir "$folder" "${settings[@]}" 2>/dev/null)"

for step in "$@"; do
  read -ra words <<<"$step"
  echo "# $step"
  /usr/bin/python3 "$(dirname "$0")/observatory.py" --program "$program" --maker "$program" --dir "$folder" --side "$side" \
    --settle 0 --warm-up 2 --seconds 6 --patience 5 --check 1 --senders 6 "${words[@]}" 2>&1 |
    awk '/ms a question/ { if ($(NF-3) > 0) cpu = cpu " " substr($1, 1, 4) ($2 == "sandboxes" ? "-box" : "") " " $(NF-3) }
         /^(up to a town|larger, new|window |polygon |five times|afterwards|From |WRONG|Traceback)|^farm +[0-9][0-9]? /
         END { if (cpu) print "ms:" cpu }' | tr -s ' |' ' '
done
