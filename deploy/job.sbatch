#!/bin/bash
# A chain of jobs that runs one model to its end: sbatch --time=12:00:00 deploy/job.sbatch ./model
#
# The model begins with sheaf_resume, and asks sheaf_should_stop in every step, as examples/chain.c does.
# If it stops with work left, it makes the file that CONTINUE_FILE names, and this job queues itself again.
# So it does at its time limit, and when it is preempted. The chain ends when the model has finished or has
# failed, or with scancel. With --array each member is a chain, whose model must save a file of its own.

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

# One member of an array has the whole array's number as its SLURM_JOB_ID. The other variables may be those
# of a job that has submitted this one, so Slurm is asked for this one's name.
job=$SLURM_JOB_ID
if [ -n "${SLURM_ARRAY_TASK_ID:-}" ]; then
    job=$(squeue --noheader --array --jobs="$job" --format='%A %i' | sed -n "s/^$job //p")
fi
export CONTINUE_FILE=$PWD/continue.$job

# Slurm sets that variable from 23.02 on. A job without a time limit has no number.
end=${SLURM_JOB_END_TIME:-$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$job" --format=%e)}
unset SHEAF_DEADLINE
if [[ $end =~ ^[1-9][0-9]*$ ]]; then export SHEAF_DEADLINE=$end; fi

queue_again() {
    if ((${SLURM_RESTART_COUNT:-0} + 1 >= MOST_JOBS)); then
        echo "The chain ends unfinished, after $MOST_JOBS jobs." >&2
        exit 1
    fi
    trap - TERM
    scontrol requeue "$job"
    exit
}

# Slurm sends TERM for scancel too. Only it knows of a preemption, or of a limit that has been lowered.
is_out_of_time() {
    if [ -n "${SHEAF_DEADLINE:-}" ] && (($(date +%s) >= SHEAF_DEADLINE)); then return 0; fi
    local now
    now=$(SLURM_TIME_FORMAT=%s scontrol --oneliner show job "$job")
    [[ $now == *" Reason=TimeLimit "* || $now == *" PreemptTime="[1-9]* ]]
}

fail_unless_out_of_time() {
    # A second TERM must not end the question.
    trap '' TERM
    if is_out_of_time; then queue_again; fi
    exit 1
}
trap fail_unless_out_of_time TERM
# Such a warning, as of --signal=B:USR1, would end this script.
trap '' USR1 USR2

# Rank 0 has a connection to every node that writes. Raise the limit here, and have Slurm pass it on.
ulimit -n "$(ulimit -Hn)"

# A model may also make the file `continue`, which all chains in this directory share. Whoever finds it
# renames it, and each goes on if that has happened while its model ran.
last_continue() {
    mv -f continue continue.seen 2>/dev/null || true
    stat --format='%i %z' continue.seen 2>/dev/null || true
}
rm -f "$CONTINUE_FILE"
before=$(last_continue)

# The shell runs a trap only while it waits like this.
srun --propagate=NOFILE --kill-on-bad-exit "$@" &
wait $! || fail_unless_out_of_time
if [ -e "$CONTINUE_FILE" ] || [ "$(last_continue)" != "$before" ]; then queue_again; fi
