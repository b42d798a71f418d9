# The third independent review

The reviewer wrote none of Sheaf, and fixed nothing. The commit is 8c8213d. Two more reviewers, who wrote none of it
either, [repeated the check](#the-repeats) after the fixes, and each found one more fault. A fourth repeated it after the last
fix, 2ee5b09, and found nothing. Its run on real machines left out the part that has most of the partitions.

**With one fault of a kind at a time, and with power cuts, no run showed a wrong byte, a lost checkpoint or ranks that
disagree. A catalog that was put back under a running job gave wrong answers in three ways, which are fixed. MPI-IO now
keeps the memory limit in private memory, but not in the sum of resident sizes.**

## How

A new client records what every rank sends and gets back, with times and its peak memory. Every 1,003 bytes say
where they belong and which write made them. A buffer is made inaccessible as soon as its call has returned.
A new checker sees only the records, rebuilds every checkpoint, and compares every byte that was read. A failure
must have a cause on record: a rival, a lost rank of that job, or an outage at that time. It caught 11 of 11
falsified records. The builds are for release, and every setting is the default.

The load is full and partial saves, blocking and in the background, of files that shrink and grow; reads of the
newest and of older numbers by jobs of other sizes; and two jobs racing on a file. MPI-IO runs under Open MPI and
MPICH, with blocking, split and nonblocking calls, and races with itself and with the C interface.

| where | commit | faults | saves | closes | compared | violations |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| one machine, 9 scenarios | 8c8213d | 183 | 3,094 | 256 | 292 GB | 0 |
| 19 virtual machines, 13 minutes | 8c8213d | 31 | 2,381 | 944 | 170 GB | 0 |
| one machine, 8 runs aimed at the findings | 8c8213d | | | | | **in 7** |
| one machine, the 9 and 4 of those | 0aef6ed | 182 | 2,659 | 219 | 269 GB | 0; finding 2 was left out |

On one machine, every role and ranks were killed, and paused for up to 42 s. Servers and etcd members came back with
their disk, an empty one or an old one. Whole roles were down for 18 to 25 s. Each of the nine ended by killing
everything and wiping a server. One used the embedded catalog.

The virtual machines were three for etcd, ten servers and six for ranks. There were power cuts of one machine of
each kind, of all servers and of all of etcd; partitions, also one-way and partial; pauses; old disks; and a server
and a member destroyed and replaced. Three times all lost power within a second of a success, and a server's disk was
lost too: once with a member's, and once while another server had been down.

## The promises

They are from the contract, the README, `sheaf.h` and `docs/`. The numbers are those of [promises.md](../docs/promises.md).

| promise | result |
| --- | --- |
| 1. A success survives power loss and one server, with inherited bytes, and with another server down | held |
| 2. One status on all ranks; one bad argument fails all; a failure is never seen; a rank that is cut off waits | held |
| 3. A read is whole, and the newest is at least the last success | held, but for **findings 1 and 5** |
| 4. Undeclared bytes are inherited or zero; checkpoints never change; no buffer is touched late | held, but for **finding 5** |
| 5. A replaced aggregator alters nothing | held for readers; the servers' refusal was not probed |
| 6. Memory | aggregator 174 MB, server 65 MB, 96 C ranks on a node 301 MB of 512; **finding 2** |
| 7. Calls succeed without one aggregator, server or member; a death is told in 30 s; else a refusal | held; 22 s at most |
| `NOT_COMMITTED`, `EXPIRED` and `CONFLICT` mean what they say; a job's name may be used again | held |
| A snapshot may change at once, lent memory after the wait, and the wait gives a save's outcome | held |
| A close is a save; a crash or a failed write leaves the previous one; the second to close is refused | held, but for **finding 4** |
| An open file is a snapshot; own writes show at once, others' after a barrier or sync; sizes and counts | held |
| Split and nonblocking calls do what the blocking ones do | held |
| A lost or old disk is repaired, `degraded_bytes` returns to zero, and `sheaf verify` agrees | held |
| A catalog that has lost commits is refused, and it loses none while two disks last | **findings 1, 3, 4 and 5** |

## Findings

1. **A running job could be given another checkpoint than it asked for. Fixed in 4fe5fb7.** Put the catalog back from a
   copy while jobs read. The next call of such a job took over the record of an earlier one, which the copy showed as open,
   and skipped the check for a rollback. A read of 4 returned `SHEAF_OK` with checkpoint 3, and so did a read of the
   newest. If that one had been reclaimed, the status was `CORRUPT`. Three runs of three showed it, and none after the fix.
   Two earlier runs had a faster writer: one gave `CORRUPT`, and the other nothing.
2. **MPI-IO ranks that write by themselves pass the library's limit. Mended for private memory in 904a809.**
   That includes `iwrite_all`.
   After three `MPI_File_iwrite_at_all` of 3 MB each, 64 ranks on a node had gained 401 MB of private memory, against a
   limit of 384. With `write_at_all` it was 93. Under the mixed load 24 ranks gained 418 MB of resident memory, shared
   pages included, against 224. [mpiio.md](../docs/mpiio.md) warns of it, but promise 6 had no such exception.
   At 86e81f3 the 64 ranks gain 98 MB of private memory, and 30 with `write_at_all`. **Their resident sizes, which count shared
   pages once for each rank, still add up to more than the limit:** 614 and 545 MB against 384, and 325 against 224 under the
   mixed load. So that scenario still fails the checker, which was not changed. Promise 6 now names the exception.
3. **One bad disk in three could lose commits. Fixed in 0aef6ed.** One member lags, the second is paused for 30 s, and the
   third returns with an old disk that does not look like a copy. [catalog.md](catalog.md) knew of this gap, but the
   guarantees said that two disks suffice. Commits were lost in both of two runs. In one, the members then gave different
   answers: 36 more saves succeeded, the catalog was refused after a restart, and a join hung in silence for two minutes.
   After the fix the same scenario lost nothing, then or in the repeats.
4. **An MPI-IO close could succeed without its writes. Found by the second reviewer at e5af9d7, and fixed in 86e81f3.** Open a
   file, copy the catalog, write and sync, and put the catalog back. The size fell back, a read of the new bytes gave none, and
   the close committed nothing, all with `MPI_SUCCESS`. Removing the draft then counted as a commit, so the catalog was no longer
   refused. Both catalogs showed it. After the fix, four runs of four refused each of these calls, and four controls were right.
5. **A save under way could hide the loss of another job's checkpoint. Found by the third reviewer at 86e81f3, and fixed in 2ee5b09.**
   One job opens a save and is paused. Copy the catalog, let another job save checkpoint 2, and put the catalog back. The first
   job then committed, by the servers' count from when it opened, and so made the catalog seem whole. Checkpoint 2 was
   `NOT_COMMITTED`, or, if both saved to one file, both had succeeded and its bytes changed. Four runs of four showed it, and
   none of four after the fix. [catalog.md](catalog.md#the-records) has two narrower gaps that remain, found by reading.

## The repeats

No scenario, limit or seed was changed, and each ran once on a commit.

| where | commit | faults | saves | closes | compared | violations |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| one machine, the 13 scenarios | e5af9d7 | 176 | 2,883 | 215 | 284 GB | 0 |
| 19 virtual machines | e5af9d7 | | | | | stopped, and not judged |
| one machine, the 13 scenarios | 86e81f3 | 177 | 2,896 | 223 | 281 GB | 0 |
| one machine, finding 2's scenario | 86e81f3 | | 85 | 8 | 19 GB | **61**, all of MPI-IO's summed resident sizes |
| 19 virtual machines, 13 minutes | 86e81f3 | the same 31 | 2,371 | 926 | 163 GB | 0 |
| one machine, the 13 scenarios | 2ee5b09 | 175 | 2,517 | 153 | 238 GB | 0 |
| the same, by the fourth reviewer | 2ee5b09 | 173 | 2,335 | 176 | 212 GB | 0 |
| 19 virtual machines: power cuts, lost machines and disks | 2ee5b09 | 17 | 1,096 | 452 | 76 GB | 0 |

At 86e81f3 and 2ee5b09 the checker again caught 11 of 11 falsified records, and a death was told in 22 s at most. It excuses refusals
in finding 3's scenario, so those logs were searched too: none says `ROLLED BACK`. In one of finding 1's three runs at 86e81f3 no commit
fell between the copy and its return, so that one shows less. **The scenarios showed neither finding 4 nor 5.** Each needed a
program of its own.

## Tests that were changed

These are the second reviewer's verdicts.

- The catalog's test that two members go on alone was replaced, because the behaviour was changed on purpose. The new one is
  as strict about data.
- The simulator's two changes about pauses only narrow what is excused, though the 18 s is a sum over a job's pauses.
- Chaos's test of an interrupted run is as strict as before.
- `stampede` fails 10 of 10 seeds without the batching of fences.

## Not covered

- Named arrays, Fortran, Python, HDF5, PnetCDF, datatypes other than indexed bytes, and MPI-IO across machines.
- `parity = 2`, `encrypt`, the key, full disks, rot, changing the list of servers, `rm`, `export`, systemd and Slurm.
- Files over 700 MB, sparse ones, pieces under 1,003 bytes, and jobs of more than 96 ranks. Deaths during a join.
- The power cuts drop only buffered writes that were not synced. Direct writes stay, and any sync saves all renames.
  So they could not show every missing sync. They were also up to 0.7 s apart.
- The checker does not check promise 5 or the key. A join that hangs on all ranks leaves no record. Slow calls are not judged.
- When a rank is paused or cut off, and not dead, the checker times only the first of the others to learn of it.
