# A job is never taken back in time unawares

Three rules replace three guesses about whether a store has gone back. Each guess had left a known wrong answer.

## A partial save

**The problem.** A job saved checkpoint 15, the file went back to 5, and the job's partial save of 16 took its other bytes from 5. On servers a restore was told from `sheaf rm`
by the catalog's log, and only the restore was refused. A folder has no log, so there both mixed two states. The job also forgot all but its last 16,384 files.

| option | result |
| --- | --- |
| give a folder a log | a restored backup brings its own log, so the job would still need a memory of its own |
| refuse if the base's number is lower than the known one | misses a number that was used again after going back |
| **refuse unless the base is the known checkpoint or has a higher number** | chosen. It needs no question to the store, and is the same for both kinds |

The mix after `sheaf rm --after` had a test that demanded it. It is the same mix, so it is refused too.
The first draft had no way out after `sheaf rm` of the whole file: there was nothing to read, and a model with land cells never saves all bytes. So a read of the newest that finds none also forgets.

The cost is a name and 32 bytes for each file that a job has used, on rank 0's node.

## The newest checkpoint

**The problem.** A catalog that had been replaced while it hung, and two of six servers, gave a restart checkpoint 1 when 2 had been saved. `ls`, `export` and the mount agreed with it.

To name the newest is to deny every later one, and a denial already needed a quorum. So it now takes the same path (`Denial` in `catalog/src/ledger/transaction.rs`). Reads by number need none, as before.

- The first patch set the flag only in the try that opened a draft. A second try found the draft made, and passed without a quorum. The flag is now set before that return.
- A strict quorum would have ended `sheaf recover --without 0,1` on three servers, whose whole purpose is to read what the third has. If the operator has given up all other servers, those that are left are enough
  to name the newest. They are still not enough to say that a file has none.
- The metric `checkpoint_number` is still what the maintenance server's catalog says. Asking for a quorum may write to the catalog, which watching must not do.

## The order of recoveries

**The problem.** A server gave up a durable change to any catalog that had another recovery's mark. The marks were random, so real disks yielded to ones from before the last recovery.

| option | result |
| --- | --- |
| store the recovery's generation in the mark's place | the stored random marks would mostly outrank every new one, for good |
| the same, and take a mark above some limit for an old one | a guess, and a recovery that rebuilds nothing has no generation of its own |
| **a second field, the order** | chosen. An old mark reads as order 1: after none, and before all new ones |

A recovery's order is above that of every server that answers, and at least the date. Two old marks have no order, so a server refuses in place of guessing, and one more `sheaf recover` settles it.

## Tests

`interfaces/partial_save_after_going_back_mixes_two_states`, `folder/job_that_outlives_a_restored_folder_mixes_two_checkpoints`, `servers/replaced_catalog_gives_an_older_checkpoint` and
`servers/real_disks_yield_to_ones_from_before_a_recovery` fail on 5ba9d2ef. The golden files `head-with-addresses` and `copy-with-addresses` have marks without an order.
The simulator's model and the recorded check's judge both hold partial saves to the new rule, in either direction.
