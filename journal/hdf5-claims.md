# An HDF5 write that has returned is visible to all ranks

**Problem.** HDF5 counts on POSIX: a write that has returned lies before whatever another rank does on hearing of it. The layer took over every call that sends a message, and published before each.
That list could not be complete: reads were stale after `MPI_Put` and `MPI_Pready`. Publishing ran on whichever thread sent, and crashed one with a stack of 64 KiB. Each message made a revision,
so 1,100 steps of four ranks took 1 GB.

**Rule.** Unpublished bytes stay with their writer, and rank 0 keeps *claims* that say who has which range (`core/open_file/claims.rs`). A rank asks before an independent access. If another holds
the range, it takes a turn there and *recalls* it: a thread of the holder drops its bytes for an overwrite, lends them for a read, or stores them if they have left its buffer. Any collective publishing clears all claims.
`shim/ordering.c` and `shim/hdf5.c` are gone. Only `MPI_Barrier` still publishes, as it does for every file.

Ranks that cannot connect publish each write, and the job says that this is slow. A read-only open in a process that writes the file recalls everything before each read.

## Options

| | |
| --- | --- |
| Publish each write | 70 to 110 ms a step of eight ranks, as the old row `relayed` shows. Kept only for ranks that cannot connect |
| Send the bytes to rank 0 | All independent data would pass through one process, and large writes would need a second mechanism. Not built |
| Order writes by clocks, or by a counter in shared memory | The first is wrong under skew, and the second works on one machine only. Not built |
| **Claims and recalls** | Chosen. The path of the data is unchanged |

## Measurements

`bench/scripts/small_calls/run BUILD segments hdf5_alone,...`: eight ranks on an idle machine of 32 cores, with every cell checked. Seconds from the creation to the close: the median, and the worst of three runs that alternated with the old build.

| calls of each rank | messages taken over | claims, with leases for sequences | and for even spacing |
| --- | --- | --- | --- |
| `blocked`, 50,000 of 4 B | 0.26 (0.26) | 0.24 (0.26) | 0.25 (0.28) |
| `strided`, 20,000 of 4 B | 0.15 (0.15) | 3.59 (4.29) | 0.35 (0.36) |
| the same, bound to cores | 0.14 (0.15) | 6.60 (7.17) | 0.26 (0.36) |
| `strided`, 4,000 of 4 KiB | 0.12 (0.13) | 0.80 (0.86) | 0.13 (0.16) |
| `strided`, 32 of 1 MiB | 0.16 (0.18) | 0.18 (0.19) | 0.18 (0.20) |
| `shuffled`, 4,096 of 4 B | 0.08 (0.09) | | 0.81 (0.90) |
| `relayed`, 100 steps | 10.5 (10.7) | 0.20 (0.21) | 0.19 (0.23) |
| `hdf5.c`: 500 datasets, 20,000 reads | 0.31 (0.33) | 0.45 (0.46) | 0.43 (0.44) |

I had guessed that a round trip for each interleaved write would do. It was 25 to 45 times slower than before, since rank 0's one thread answers about 45,000 requests a second.
So a rank now claims the rest of an evenly spaced series with one request (`pattern.rs`).

## Separate opens

Claims reach only the ranks of one open. Ranks that each opened the file by themselves read old bytes. Such opens meet only in the draft's record, so that now says which open *withholds* writes (`file/audience.rs`).
Only the first may. Its rank 0 reads the record every 2 s, and on finding another open has all its ranks store what they have, and sync each further write. The other open waits until the record says so.
No clock decides anything. A reader joins the draft for that long, in order to be noticed.

| option | |
| --- | --- |
| An open that is not by the whole job syncs each write | The last row below is what that would cost a file for each rank, or an I/O task. Not built |
| Read the record at each write | A write that came before the second open would stay hidden. Not built |
| Put addresses in the record, and recall across opens | Opens have their own rounds and overlays, which claims would have to span. It would make shared files fast. Not built |
| **Withhold until another open comes** | Chosen. A lone open makes no further write to the store |

Seconds for four ranks to write 1 KiB at a time, in a debug build on a machine with a load of 120. Each is the median, and the worst, of three runs that alternated.

| writes of each rank | before | after |
| --- | --- | --- |
| 2,000 to a file of its own | 0.21 (0.23) | 0.20 (0.22) |
| 2,000 to a file of two ranks | 0.31 (0.46) | 0.41 (0.50) |
| 2,000 to one file, opened in turn | 1.32 (1.36) | 1.54 (1.56) |
| 100 to one file, in separate opens at once | 0.68 (0.81) | 6.60 (7.10) |

## A reader that came first

A read-only open is a snapshot with a draft of its own, so a later writer in another process could not know of it, and it read old bytes in silence
(`stored/hdf5_write_is_not_visible_to_an_earlier_reader`). Such an open of HDF5's now *enrols* under the name of its job's draft (`file/early_reader.rs`): in a folder with an empty file and a run,
and on servers with an open attempt. Its rank 0 looks for a writer every 2 s, on finding one has all its ranks follow the draft, and then withdraws. A writer's open returns once nobody is enrolled.
Each side announces itself before it looks, so one finds the other. An open by the whole job does not look, since each process tells its own readers. Another job's draft has another name, so its readers keep their version.

| option | |
| --- | --- |
| Ask the store before each read | Every restart would pay for each read of metadata on each rank. And once the writer has closed, nothing tells its checkpoint from another job's. Not built |
| A reader trusts its last look for some time, and a writer waits that long | Every open by a part of the job would wait, with or without a reader, and a clock would decide. Not built |
| Make readers members of the writers' draft | It would outlast their closes, which would then count once for `keep`. Not built |
| List readers in one record | Ranks that each open one input would queue for its compare-and-swap. Not built |
| **An enrolment for each open** | Chosen. Reads cost what they did, and a writer waits only if there is a reader |

A reader that followed had the same fault with the job's *next* writer, which withheld its writes again. So it now looks for such an open before each read, and not only when it opens
(`stored/hdf5_write_is_not_visible_to_a_waiting_reader`). So does the sync of any read-only handle.

### Whose writes it follows

Once its job's writer had closed, a reader took the newest checkpoint. In `stored/hdf5_reader_follows_another_job` one open read its own job's 2, then another job's 7, and then the 8 that its own job wrote into that other file.

| option | |
| --- | --- |
| Have the reader remember each commit of its job's draft | A whole draft can begin and end between two reads. Not built |
| Mark the job in the random name of a commit's run | It takes bits that 131,072 members need to differ. Not built |
| Store only the job with a checkpoint | The job's write on top of another job's file would pass. Not built |
| **Store a lineage: the job, and the checkpoint before its unbroken series of commits** | Chosen. About 25 bytes in a checkpoint's record. A read that would change the reader's lineage fails. An explicit sync still takes any job's |

### A reader that is paused

No writer waits for a lapsed enrolment. The guess was that old bytes could be read for 2 s after a pause of rank 0. It was worse: the other ranks read them throughout the pause
(`stored/paused_hdf5_reader_reads_old_bytes`). Each rank now trusts its snapshot for a quarter of the lease (7.5 s) from when it last asked. Then rank 0 renews the enrolment, and any other rank asks rank 0.
Any answer but yes makes that rank follow. A mere look at the enrolment would not do, since it may lapse just afterwards. Renewals by every rank would queue for one record. The cost was not measured on many ranks.

## What remains

- Writes in no regular order pay that round trip. Spreading the claims over the ranks would lift the limit. Nothing was measured across nodes.
- Rank 0 keeps at most 262,144 claims, so a rank that has used its share publishes alone. On thousands of ranks that comes after some dozens of scattered writes.
- A reader that follows fails once another job has saved the file, even if it has missed no write of its own job's.
- A reader's independent reads wait while its rank 0 is paused, or the catalog is away, for longer than a quarter of the lease.
