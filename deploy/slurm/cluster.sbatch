#!/bin/bash
# Runs a command beside a cluster that has the whole allocation, and lasts as long as that command:
#
#     sbatch --nodes=20 --time=1:00:00 cluster.sbatch python study.py
#
# Submit it from a folder that every node sees, with patchcensus on the PATH. The store is made in
# that folder and removed at the end, so the command must import its maps and save its results.
#
#SBATCH --job-name=patchcensus
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail

if (($# == 0)) || [[ -z ${SLURM_JOB_ID:-} ]]; then
  echo "usage: sbatch [OPTIONS] cluster.sbatch COMMAND..." >&2
  exit 2
fi

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
control_hosts=("${hosts[@]:0:$((${#hosts[@]} < 3 ? 1 : 3))}")
# A job that is requeued keeps its id, and begins again with a new cluster.
run=patchcensus-$SLURM_JOB_ID${SLURM_RESTART_COUNT:+-$SLURM_RESTART_COUNT}
shared=$PWD/$run
# For the caches and the ledger. It should be a disk of each node's own.
scratch=${PATCHCENSUS_SCRATCH:-${TMPDIR:-/tmp}}/$run

# Each node has a step of its own, because Slurm ends a whole step when it loses one of its nodes.
steps=()
start_on() {
  # Other users share the scratch space, so the folder must be new, and its name unknown to them.
  # A node that crashes starts again on the same folder. One that starts as we stop may miss the signal.
  # shellcheck disable=SC2016
  local until_stopped='stopped=0; trap stopped=1 TERM
    mkdir -p "${1%/*}" && own=$(mktemp -d "$1.XXXXXXXX") || exit
    until ((stopped)); do
      "${@:2}" --dir "$own" &
      ((stopped)) || wait
      ((stopped)) || sleep 1
    done
    trap "" TERM; kill %% 2>/dev/null; wait; rm -rf "$own"'
  srun --overlap --whole --cpu-bind=none --nodes=1 --ntasks=1 --nodelist="$1" --job-name="$2" \
    --input=none --output="${shared//%/%%}/logs/$2.log" \
    bash -c "$until_stopped" - "$scratch-$2" patchcensus "${@:3}" 2>>"$shared/logs/srun.log" &
  steps+=($!)
}

stop_cluster() {
  trap '' TERM # A cancelled job may get that signal again.
  local job=$SLURM_JOB_ID
  # The last task of an array has the array's id, which would stand for every task.
  [[ $job != "${SLURM_ARRAY_JOB_ID:-}" ]] || job+=_$SLURM_ARRAY_TASK_ID
  scancel --quiet --signal=TERM "$job" || true
  wait "${steps[@]}" || true
  rm -rf "$shared/store" "$shared/secrets"
}

# An earlier run may have been killed before it could do this. Others may write in this folder
# too, so we follow no link, and look for the log that every run leaves.
here=$(pwd -P)
for ((count = 0; count < ${SLURM_RESTART_COUNT:-0}; ++count)); do
  earlier=$here/patchcensus-$SLURM_JOB_ID
  ((count == 0)) || earlier+=-$count
  (cd -P "$earlier" && [[ $PWD == "$earlier" && -O . && -f logs/srun.log ]] &&
    rm -rf store secrets) 2>/dev/null || true
done
mkdir -m 700 "$shared" "$shared/store" "$shared/logs"
touch "$shared/logs/srun.log"
trap stop_cluster EXIT

exports=$(IFS=, && patchcensus cluster init --dir "$shared/secrets" --store "$shared/store" \
  --control "${control_hosts[*]}" --listen 0.0.0.0 --tls)
eval "$exports"
# The command must reach the control nodes, and a site's proxy may not.
no_proxy=$(IFS=, && echo "${control_hosts[*]},${no_proxy:-${NO_PROXY:-}}")
[[ $no_proxy != *,\* ]] || no_proxy='*'
export no_proxy
for i in "${!control_hosts[@]}"; do
  start_on "${hosts[i]}" "control-$i" control --config "$shared/secrets/control-$i.json"
done
for i in "${!hosts[@]}"; do
  start_on "${hosts[i]}" "worker-$i" worker --config "$shared/secrets/worker.json" --name "worker-$i"
done

until patchcensus maps &>/dev/null; do
  if ((SECONDS > 300)); then
    echo "The cluster did not start; read the logs in $shared/logs." >&2
    exit 1
  fi
  sleep 1
done
"$@"
