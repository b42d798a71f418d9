# Tests that failed by chance

**Showed.** CI refused a change because `test_strangers.py` found a descriptor gone between listing and reading it.
A unit test of turns and the test of tidying under a running job each failed once too.

**Found by.** CI, and then a developer who read the tests for more of the kind.

**Cause.** All that were explained were faults of the tests' set-up.

| fault | seen |
| --- | --- |
| A descriptor, a thread or a directory vanished while it was listed | in CI |
| Open MPI's launchers shared a folder, which one removed as another made it | 8 of 240 launches, four at a time |
| A disk was mounted again while another script's mount namespace still had it, shut down | by hand |
| Another test's child held a socket until its `exec` | once. The test's program has one test that forks |
| MPICH's launcher fails if its input ends as its job does. A launcher may cut a line in two | earlier, and then fixed in one place each |
| A script gave 240 closes 100 s, although each may now wait 0.5 s for a voucher. They take 74 to 85 s | once, on a loaded machine |
| A killed server's folder was removed, or its successor started, before its last thread had ended | by reading |
| `SIGCONT` went to the ids of dead processes, which others may have had by then | by reading |
| A name server's port was free between its choice and its use. A tmpfs hid the claims to ports | by reading |

**Fix.** [The changed tests](../changed-tests.md#against-failures-by-chance) lists them. That one script's patience has changed, and no seed, workload or assertion.

**Not explained.** In `empty_directories_may_be_tidied_away_under_a_running_job` a rank never stopped at `TurnTaken`. Nothing is tidied
while that rank runs, but its own sweep removes empty directories. Every directory that a join or a save makes is made in a step that is
tried again after `ENOENT`. No save failed of 276 beside a loop that tidied without rest, or of 4,662 whose calls were delayed at random,
half of them with tidying before one call in twenty. The test now says what a rank that has ended has printed.

**In Sheaf itself**, a forked child can keep a turn to write on Lustre. That costs one wait of `FOLDER_WRITE_TURN`, and no data, since a sync reads all back.

**Cost.** None.
