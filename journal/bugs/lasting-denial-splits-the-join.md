# A lasting denial of one node splits a join

This bug is open.

**Showed.** One node's mount denies it the folder. Its rank gets `DENIED` after 10 s. The others wait for `SHEAF_LATENESS`, and get `PEER_LOST`. Row 4 promises one status.
The join fails everywhere, and nothing is lost.

**Found by.** A tester.

**Cause.** The root's address and the run's secret are [in the folder](../joining.md), so the denied node cannot tell anybody. [The earlier fix](short-fault-split-the-join.md) only outlasts a short denial.

**The argument for leaving it open.** Take three jobs of two nodes, whose ranks meet only through the folder.

| job | the root sees | the other node sees |
| --- | --- | --- |
| both nodes are denied | a denial | a denial |
| only the other node is denied | that nobody comes | a denial |
| the other node is dead | that nobody comes | nothing |

The other node cannot tell the first job from the second, and the root cannot tell the second from the third. If the second ends alike on both nodes, all three jobs therefore get one status.
The third gets `PEER_LOST`. So a folder that is denied to everybody would have to give `PEER_LOST` too, where `DENIED` is promised.

**An attempt to refute it.** A language model that did not make the argument tried, by reading. It built and ran none of these designs.

The deduction holds. With no channel but the folder, no design gives one status here, `DENIED` for a folder that is closed to all, and `PEER_LOST` for a dead node.
But that does not show that no fix is possible, for two reasons.

- **The promises are not of equal rank.** One outcome is the first user's own demand, and row 4 names the join. A join's `DENIED` is promised by a table in [the guide](../../docs/folder.md#when-the-folder-is-not-in-order),
  and by row 133 only if a join counts as one of its calls. So the argument shows that one promise must give way. It does not show that this must be row 4.
- **Many jobs have another channel.** `sheaf_join_comm` already broadcasts on its communicator. Ranks that are numbered by hand, as in the test, have none.

| design | does it do? | what it costs |
| --- | --- | --- |
| A leader that cannot meet the others gives `PEER_LOST`, and logs the denial | Yes, for the status, with any launcher. It need not wait longer than now | A closed folder gives several ranks `PEER_LOST`, so a script may retry in vain. A folder that is missing or full on one node needs the same. The messages still differ, against row 115, unless none names a cause |
| `sheaf_join_comm` agrees on the status and the message through its communicator | Yes, for those who call it, and it keeps `DENIED` | C, Fortran and Python must all make one more collective call, which hangs beside a dead rank. All ranks wait for `SHEAF_LATENESS`, unless they also agree on their first look at the folder |
| The denied node tells the root through the launcher, as by PMIx or `torchrun`'s store | Only under those launchers | It is a new feature for each, and that node lacks the secret that would prove who it is |
| A node that may read but not write goes on looking for the root's file | Only if that node is not the root's, so not in general | A folder that is read-only for all is refused after ten minutes |
| The denied node waits for `SHEAF_LATENESS` too | No. It learns nothing by waiting | |

The first design would end the split, and the second would give `DENIED` back to jobs that have a communicator. So leaving this open is a choice: it keeps the true status for a folder that is closed to all,
which is the likelier mistake. The bug does not belong among those that no design can avoid.

**Test.** `folder/lasting_denial_of_one_node_splits_the_join`, which is expected to fail.
