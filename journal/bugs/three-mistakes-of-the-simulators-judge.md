# Three mistakes of the simulator's judge

**Found by.** Fresh seeds of `jobs` at 58ee616e. Sheaf had kept its promises in each.

| seed | what the judge asked | why that was wrong | what it asks now |
| --- | --- | --- | --- |
| 7707454 | That the right catalog is accepted when it is put back after a rollback | A server that had missed the lost commit had copied a change of the rolled-back catalog. The right one lacks that, so it is rolled back too, and may be refused until it is recovered | The same, unless a server has such a change. The operator then recovers |
| 7302111 | That a small cluster verifies a restarted catalog without its third server | The other two had had failed disks since they started, and so had not caught up. The judge forgot that between two rounds | It remembers the servers that have had no time, and gives them the usual 5 s |
| 7115238 | That a rank returns while it is paused | It was paused for 36 s, from 44 s into its call, and returned as it woke. The others had long returned | A rank that was itself paused across its deadline, for a silence or more, has one second from when it wakes |

**Test.** The last two have unit tests in `testing/sim/src/fault_log/`, which also pin what is not excused.
