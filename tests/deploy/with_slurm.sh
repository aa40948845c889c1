#!/bin/bash
# Runs a command on the login node of a real Slurm, in the current folder:  with_slurm.sh COMMAND...
#
# Each of its four nodes has its own address, host name, processes and disk, which is /mnt.
# Start this in new namespaces of network, mounts, host name and processes.
set -euo pipefail

export SLURM_CONF=$PWD/slurm/slurm.conf
mkdir slurm
cat >"$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=login
SlurmUser=root
StateSaveLocation=$PWD/slurm
SlurmdSpoolDir=/mnt/spool
SlurmdPidFile=/mnt/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SlurmdParameters=config_overrides
MpiDefault=none
NodeName=node[1-4] CPUs=2 RealMemory=2000
PartitionName=all Nodes=ALL Default=YES
END
if slurmd -V | grep -qv ' 22\.'; then echo CgroupPlugin=disabled >slurm/cgroup.conf; fi

{ echo 127.0.0.1 localhost; echo 192.0.2.9 login; seq 4 | sed 's/.*/192.0.2.& node&/'; } >slurm/hosts
mount --bind slurm/hosts /etc/hosts
mount -t tmpfs run /run
hostname login
ip link set lo up
ip link add switch up type bridge
ip address add 192.0.2.9/24 dev switch

mkdir /run/munge
mungekey --keyfile=/run/munge.key
munged --force --key-file=/run/munge.key --log-file=/run/munge.log --seed-file=/run/munge.seed
slurmctld -D &>slurm/login.log &

for n in 1 2 3 4; do
  ip netns add "node$n"
  ip link add "port$n" up master switch type veth peer eth0 netns "node$n"
  ip -n "node$n" address add "192.0.2.$n/24" dev eth0
  ip -n "node$n" link set eth0 up
  ip -n "node$n" link set lo up
  nsenter --net="/run/netns/node$n" unshare --uts --mount --pid --kill-child --mount-proc \
    sh -c "hostname node$n && mount -t tmpfs scratch /mnt && slurmd -D; exit" &>"slurm/node$n.log" &
  echo $! >"slurm/node$n.pid"
done
until [[ $(sinfo --noheader --format=%D%t) == 4idle ]]; do
  ((SECONDS < 60)) || { tail slurm/*.log >&2 && exit 1; }
  sleep 0.2
done
"$@"
