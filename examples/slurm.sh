#!/bin/bash
# One run on five machines, which goes back into the queue until it has finished:
#
#     sbatch examples/slurm.sh continental lab
#
# The folder must be on a file system that all machines share, since the next job may get other machines.
#
#SBATCH --nodes=5 --ntasks-per-node=1 --cpus-per-task=32 --time=4:00:00
#SBATCH --no-kill --requeue --open-mode=append
#SBATCH --signal=TERM@300

scenario=$1 out=$2

scontrol show hostnames > "$out.hosts"
(umask 077; openssl rand -hex 32 > "$out.key")

# Some versions of srun do not take the number of cores from the job. The next three options keep Slurm from
# ending all hosts when one of them fails.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --no-kill --kill-on-bad-exit=0 --wait=0 \
    swapchain host "$scenario" --resume --hosts "$out.hosts" --key "$out.key" --out "$out"
status=$?

# Five minutes before the time limit the hosts get SIGTERM. They save a checkpoint, and say so in their summaries.
if find "$out"/host-*/summary.json -newer "$out.key" -exec grep -l '"interrupted": true' {} + | grep -q .; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit $status
