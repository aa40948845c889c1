#!/usr/bin/env bash
# The observatory's mix on 32 cores, where each worker has three cores and a cache of its own, as if on a machine.
# So a state loads only the workers that hold it. With 12 years, the load for each core is about that of 40 on 64.
#
#     bench/large_under_load.sh FOLDER [OPTIONS OF observatory.py]
#
# FOLDER keeps the cluster for further runs, and takes 65 GB.
set -euo pipefail
folder=$1
shift
cd "$(dirname "$0")/.."
settings=(--workers 8 --set worker_cores=3 --set shared_cache= --set cache_bytes=6500000000)
if [[ -e $folder/cluster.json ]]; then settings=(); fi
trap 'build/patchcensus cluster down --dir "$folder"' EXIT
taskset -c 24-31 build/patchcensus cluster up --dir "$folder" "${settings[@]}" >/dev/null
first=0
for pid in $(jq '.nodes[] | select(.role == "worker") | .pids[0]' "$folder/cluster.json"); do
  # It fails if a thread ends meanwhile.
  for _ in 1 2 3; do taskset -acp "$first-$((first + 2))" "$pid" >/dev/null || true; done
  first=$((first + 3))
done
PATCHCENSUS_SERVER=$(jq -r '.servers | join(",")' "$folder/cluster.json")
PATCHCENSUS_TOKEN=$(jq -r .token "$folder/cluster.json")
export PATCHCENSUS_SERVER PATCHCENSUS_TOKEN
python3 bench/observatory.py --side 155000 --years 12 --settle 400 "$@"
