# The third independent review

The reviewer wrote none of Sheaf, and fixed nothing. The commit is 8c8213d. The runs on one machine were repeated
at 0aef6ed, which has the fixes for findings 1 and 3. Those on real machines were not.

**With one fault of a kind at a time, and with power cuts, no run showed a wrong byte, a lost checkpoint or ranks that
disagree. A catalog that was put back under a running job did give a wrong answer, and MPI-IO passes the memory limit.**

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

They are from the contract, the README, `sheaf.h` and `docs/`. The numbers are those of [guarantees.md](../docs/guarantees.md).

| promise | result |
| --- | --- |
| 1. A success survives power loss and one server, with inherited bytes, and with another server down | held |
| 2. One status on all ranks; one bad argument fails all; a failure is never seen; a rank that is cut off waits | held |
| 3. A read is whole, and the newest is at least the last success | held, but for **finding 1** |
| 4. Undeclared bytes are inherited or zero; checkpoints never change; no buffer is touched late | held |
| 5. A replaced aggregator alters nothing | held for readers; the servers' refusal was not probed |
| 6. Memory | aggregator 174 MB, server 65 MB, 96 C ranks on a node 301 MB of 512; **finding 2** |
| 7. Calls succeed without one aggregator, server or member; a death is told in 30 s; else a refusal | held; 22 s at most |
| `NOT_COMMITTED`, `EXPIRED` and `CONFLICT` mean what they say; a job's name may be used again | held |
| A snapshot may change at once, lent memory after the wait, and the wait gives a save's outcome | held |
| A close is a save; a crash or a failed write leaves the previous one; the second to close is refused | held |
| An open file is a snapshot; own writes show at once, others' after a barrier or sync; sizes and counts | held |
| Split and nonblocking calls do what the blocking ones do | held |
| A lost or old disk is repaired, `degraded_bytes` returns to zero, and `sheaf verify` agrees | held |
| A catalog that has lost commits is refused, and it loses none while two disks last | **findings 1 and 3** |

## Findings

1. **A running job could be given another checkpoint than it asked for. Fixed in 4fe5fb7.** Put the catalog back from a
   copy while jobs read. The next call of such a job took over the record of an earlier one, which the copy showed as open,
   and skipped the check for a rollback. A read of 4 returned `SHEAF_OK` with checkpoint 3, and so did a read of the
   newest. If that one had been reclaimed, the status was `CORRUPT`. Three runs of three showed it, and none after the fix.
   Two earlier runs had a faster writer: one gave `CORRUPT`, and the other nothing.
2. **MPI-IO ranks that write by themselves pass the library's limit. Open at 0aef6ed.** That includes `iwrite_all`.
   After three `MPI_File_iwrite_at_all` of 3 MB each, 64 ranks on a node had gained 401 MB of private memory, against a
   limit of 384. With `write_at_all` it was 93. Under the mixed load 24 ranks gained 418 MB of resident memory, shared
   pages included, against 224. [mpiio.md](../docs/mpiio.md) warns of it, but promise 6 had no such exception.
3. **One bad disk in three could lose commits. Fixed in 0aef6ed.** One member lags, the second is paused for 30 s, and the
   third returns with an old disk that does not look like a copy. [catalog.md](catalog.md) knew of this gap, but the
   guarantees said that two disks suffice. Commits were lost in both of two runs. In one, the members then gave different
   answers: 36 more saves succeeded, the catalog was refused after a restart, and a join hung in silence for two minutes.
   After the fix the same scenario, run once, lost nothing.

## Not covered

- Named arrays, Fortran, Python, HDF5, PnetCDF, datatypes other than indexed bytes, and MPI-IO across machines.
- `parity = 2`, `encrypt`, the key, full disks, rot, changing the list of servers, `rm`, `export`, systemd and Slurm.
- Files over 700 MB, sparse ones, pieces under 1,003 bytes, and jobs of more than 96 ranks. Deaths during a join.
- The power cuts drop only buffered writes that were not synced. Direct writes stay, and any sync saves all renames.
  So they could not show every missing sync. They were also up to 0.7 s apart.
- When a rank is paused or cut off, and not dead, the checker times only the first of the others to learn of it.
