#!/bin/bash
# A model that saves its checkpoints with Sheaf: sbatch deploy/job.sbatch ./model --steps 100
# The cluster runs already. Unless it lists aggregators, the job runs its own.

#SBATCH --nodes=512
#SBATCH --ntasks-per-node=16
#SBATCH --requeue

set -euo pipefail
export SHEAF_CLUSTER=/etc/sheaf/cluster.toml

# Rank 0 has a connection to every server and two to every aggregator. Raise the limit here, and
# have Slurm pass it on, so that the model is never the one to find it reached.
ulimit -n "$(ulimit -Hn)"

# The rank, the size and the job's name come from Slurm. A job that is requeued is a new run, and
# should begin by reading checkpoint 0, which is the newest.
srun --propagate=NOFILE --kill-on-bad-exit "$@"
