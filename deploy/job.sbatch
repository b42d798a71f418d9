#!/bin/bash
# A chain of jobs that runs one model to its end: sbatch --time=12:00:00 deploy/job.sbatch ./model
#
# The model begins with sheaf_resume, and asks sheaf_should_stop in every step, as examples/chain.c does.
# If it stops with work left, it makes the file `continue`, and this job queues itself again.
# The chain ends when the model has finished or has failed, or with scancel.

#SBATCH --nodes=512
#SBATCH --ntasks-per-node=16
#SBATCH --requeue
#SBATCH --open-mode=append

set -euo pipefail
# A model that hangs in every job would otherwise be queued for ever.
MOST_JOBS=100

if [ -z "${SHEAF_CLUSTER:-}" ]; then
    export SHEAF_STORE=${SHEAF_STORE:-$PWD/checkpoints}
    mkdir -p "$SHEAF_STORE"
fi

# Slurm sets that variable from 23.02 on. A job without a time limit has no number.
end=${SLURM_JOB_END_TIME:-$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$SLURM_JOB_ID" --format=%e)}
unset SHEAF_DEADLINE
if [[ $end =~ ^[1-9][0-9]*$ ]]; then export SHEAF_DEADLINE=$end; fi

queue_again() {
    if ((${SLURM_RESTART_COUNT:-0} + 1 >= MOST_JOBS)); then
        echo "The chain ends unfinished, after $MOST_JOBS jobs." >&2
        exit 1
    fi
    trap - TERM
    scontrol requeue "$SLURM_JOB_ID"
    exit
}

# Slurm sends TERM at the time limit, which one slow step can overrun. Before the limit it means scancel,
# or that Slurm requeues the job itself.
fail_unless_out_of_time() {
    if [ -n "${SHEAF_DEADLINE:-}" ] && (($(date +%s) >= SHEAF_DEADLINE)); then queue_again; fi
    exit 1
}
trap fail_unless_out_of_time TERM

# Rank 0 has a connection to every node that writes. Raise the limit here, and have Slurm pass it on.
ulimit -n "$(ulimit -Hn)"

rm -f continue
# The shell runs a trap only while it waits like this.
srun --propagate=NOFILE --kill-on-bad-exit "$@" &
wait $! || fail_unless_out_of_time
if [ -e continue ]; then queue_again; fi
