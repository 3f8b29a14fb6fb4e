#!/bin/bash
# Runs a private Slurm in the current folder until it is killed: site.sh HOSTS
#
# Start it as the first process of new network, mount and process namespaces. Each pretend host has
# a name, an address, processes and a /dev/shm of its own. HOST.pid names the process whose death
# is the host's, and HOST.shm shows its /dev/shm.
set -euo pipefail

mount -t tmpfs none /run
ip link set lo up
# Otherwise it takes the lowest address of its ports, and the first hosts remember an earlier one.
ip link add name switch address 02:00:00:00:00:fe type bridge
ip address add 10.0.0.254/24 dev switch
ip link set switch up
hostname login

printf '127.0.0.1 localhost\n10.0.0.254 login\n' >hosts
for ((host = 1; host <= $1; host++)); do echo "10.0.0.$host host$host" >>hosts; done
mount --bind hosts /etc/hosts

mkdir state spool
cat >slurm.conf <<CONF
ClusterName=private
SlurmctldHost=login
SlurmUser=root
AuthInfo=socket=/run/munge.socket
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool/%n
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/%n.pid
TmpFS=/run/%n
MailProg=/bin/true
MpiDefault=pmix
ProctrackType=proctrack/linuxproc
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
NodeName=host[1-$1] CPUs=16
PartitionName=all Nodes=ALL Default=YES
CONF
if [[ -e topology.conf ]]; then echo TopologyPlugin=topology/tree >>slurm.conf; fi
export SLURM_CONF=$PWD/slurm.conf

mungekey --create --keyfile=/run/munge.key
munged --force --key-file=/run/munge.key --socket=/run/munge.socket --pid-file=/run/munge.pid \
  --seed-file=/run/munge.seed --log-file=/run/munge.log
slurmctld -D &>slurmctld.log &

for ((host = 1; host <= $1; host++)); do
  name=host$host
  mkdir "$name.shm" "/run/$name"
  mount -t tmpfs -o size=300M none "$name.shm"
  ip netns add "$name"
  ip link add name "$name" master switch up type veth peer name ib0 netns "$name"
  ip -n "$name" address add "10.0.0.$host/24" dev ib0
  ip -n "$name" link set ib0 up
  ip -n "$name" link set lo up
  nsenter --net="/run/netns/$name" unshare --uts --mount-proc --pid --kill-child bash -ec \
    "hostname $name; mount --bind $name.shm /dev/shm; slurmd -D & wait" &>"$name.log" &
  echo $! >"$name.pid"
done
touch started
wait
