# MPI-IO: many writes, one checkpoint

Sheaf saves a checkpoint in one call, and ranks keep their bytes until it is committed. MPI-IO hands
bytes over in many calls, takes its buffers back after each, and may read them again before the close.
So something has to hold bytes that are neither in a rank nor in a checkpoint.
[docs/mpiio.md](../docs/mpiio.md) says what came of it. Writes were at first one save each, as told below;
[mpiio-small-calls.md](mpiio-small-calls.md) says what replaced that.

## Where uncommitted writes live

Only the last of these was built. The others were ruled out by reasoning, not by measurement.

| option | verdict |
| --- | --- |
| in the ranks, until the close | memory grows with the file |
| a checkpoint for each write | a crash would leave half a file as the newest |
| one attempt with many transfers | saves the syncs, but a rank could not write alone, and nothing could be read back or repaired without a second path for each |
| **a draft: an ordinary file under a reserved name** | each write is a save that has already been verified; the keeper repairs it like any file |

A draft needs an owner that can be seen to have died. An open attempt already is one: it has a lease,
holds its base against reclaiming, and has exactly one outcome. So the owner is a long attempt on the
real file, and the close is that attempt's ordinary ending. No message was added, and servers and
aggregators are unchanged. The catalog has three new rules:

- a draft is made only while its owner is open, so one without an open owner can be removed;
- a save to a draft that is gone fails, where one to an ordinary file would start it from nothing;
- the owner holds the draft's newest manifest before securing it, since a repair may replace it.

A file that is only read gets a draft too, which is what keeps it the same while others commit.
Neither the simulator nor the model has drafts yet. They are tested on real clusters only.

## What real clients do

- **HDF5 orders its metadata with barriers, not syncs.** Ranks take turns at writing an entry, and
  read what others wrote. MPI does not promise that this works. With a buffer in each rank it does not:
  with the flush in `MPI_Barrier` taken out, `tests/clients/hdf5.c` fails in `H5Gcreate2`. Without a
  buffer, each small write would cost what a collective one does below.
- **Ranks write the same bytes in one call**, which Sheaf refuses. Looking for overlaps beforehand would
  tax every call, so the layer waits to be refused. Then ranks with a lower rank's very list drop out,
  and the rest take turns, split by the low bits of their numbers until the saves go through.
- **PnetCDF opens the file a second time**, on `MPI_COMM_SELF`, for its independent mode. Hence
  handles that share a draft.
- **PnetCDF uses POSIX calls** to open and to clobber. We take over its two functions rather than
  `open` and `access`. We expected that to cover `ncmpidiff`, but Debian links that statically.

## Nonblocking and split calls

This is how they were in 0.2. [mpiio-rules.md](mpiio-rules.md) has what replaced it.

These were refused at first. Now each does all its work in the call that starts it. The obvious way,
to call the blocking twin, is allowed for split calls but wrong for `iwrite_all`: MPI says that starting
one waits for no other rank, and a program may send a message between its start on one rank and on the
next. `tests/clients/requests.c` does. So those run as independent calls, at the price of ranks taking
turns. A progress thread would keep them collective, but this layer agrees through MPI, and so would
need `MPI_THREAD_MULTIPLE` from programs that did not ask for it. That was not built.

## Datatypes

A type becomes a tree in which any run can be found by its position, so a view of a million runs is
never a list. The tests compare with each MPI's own MPI-IO, which proved less of a reference than we
assumed. `MPI_SHORT_INT` aborted Open MPI's ROMIO and read differently in MPICH's, so it is checked
against `MPI_Pack`. Open MPI's ROMIO also aborted on a type from `MPI_Type_create_f90_real`. Its default,
OMPIO, wrote the same file as Sheaf, but read stale bytes just after a collective write until the
test put a barrier there.

## What calls cost

These are from a machine that was heavily loaded with other work, so only their proportions mean
anything. Each is the time from open to close for 4 ranks, in [results/mpiio.txt](results/mpiio.txt).

| each rank makes | seconds |
| --- | --- |
| 1 collective write of 64 MiB | 0.5 to 0.8 |
| 1 independent write of 64 MiB | 1.1 to 2.2 |
| 16,384 independent writes of 4 KiB | 11 to 22 |
| 100 independent writes of 4 KiB | 0.2 to 0.5 |
| 100 collective writes of 4 KiB | 6 to 18 |
| 100 independent reads of 4 KiB, each a load | 6.3 and 8.0 |
| the same, reading ahead | 0.2 |

The last two rows are why files that are only read are read ahead. The third and fifth are what is
left. A save has a fixed cost, and saves to one draft go one at a time, because each builds on the last.
Letting them run at once and stack their layers at the commit would help the third. Keeping small
collective writes in the buffer would help the fifth, but needs to know which of two ranks wrote last.

The largest rank grew by 37 to 41 MiB, with a node's leader in it.

## Memory when ranks work alone

A review found that 64 ranks which had each written 3 MB by themselves kept 401 MB, against a limit of 384.
Each had been the leader of a job of one, and a leader keeps its idle buffers and four threads. We had
known that, and had wrongly taken it for a footnote. These are the most private memory that a node's ranks
gained in `tests/clients/crowd.c`, sampled, from one run each:

| | 32 ranks, 12 MiB each | 96 ranks, 4 MiB each |
| --- | --- | --- |
| the limit | 256 MB | 512 MB |
| before | 342 | 813 |
| buffers given back after each call, and four places a node | 155 | 427 |
| **and no extra threads for a job of one** | 143 | 356 |
| the last, as a sum of resident sizes | 395 | 1,120 |

The third row passes, but grows by 4.25 MB a rank, so it would fail on a large enough node. The fourth
grows by 3.3, of which 2.1 is the buffer for small writes. The last row is a miss: it counts the code once
for each rank. The C library unmaps code that a plain rank does not run, but a rank that is alone runs it.

A place is a local socket's name, since the kernel frees that when its holder dies, and a handshake tells a
paused holder from a busy one. A file lock could not, and a plain time limit would let everyone in just when
the calls are largest. Sending solo calls through one leader for the node was not tried: ranks that open files
on `MPI_COMM_SELF` have no call in which to agree on one.

Small calls, such as HDF5's metadata, take no place. They became cheaper, presumably because they no longer
pass between two sets of threads. This is one rank's processor time for a call, in three alternating runs:

| | before, ms | after, ms |
| --- | --- | --- |
| a read of 4 KiB that is a load | 1.6 to 2.7 | 0.9 to 1.1 |
| a read of 1 MiB | 2.6 to 3.6 | 2.3 to 2.7 |
| a write of 4 KiB, and a sync | 3.3 to 4.0 | 1.9 to 2.6 |

The machine was too busy for elapsed times to settle anything: `hdf5.c` took 9 to 12 s before, and 5 to 23 s
after. Large calls may well have become slower. The 96 ranks took 9.5 s before and 16.6 s after, and one
collective write of 64 MiB a rank, which now maps its buffers afresh, took 0.6 to 0.8 s and 0.8 to 1.4 s.
All the runs are in [results/mpiio-memory.txt](results/mpiio-memory.txt).

## Many files, and many communicators

Promise 6 came to [count proportional set sizes](footprint.md), which removed the exception for code. Two others
were real. These are the upper bounds from `test_memory.py`, in MB, for 32 ranks on one node, whose limit is 256.
The machine was busy, and each figure is one run, or the range of three.

| | alone | 8 files open at once | 16 pairs, each in a collective call |
| --- | --- | --- | --- |
| before | 165 | **632** | **260** |
| one buffer of 2 MiB for all files, one solo job for all files, and places for collective calls | 162 | 201 | 131 |
| that buffer straight from the kernel | | 164 | |
| **and 1 MiB in place of 2** | 133 to 166 | 135 | 115 to 160 |

The second and third rows pass, but with 8 files they grew by 6.3 and 4.7 MB a rank, so a larger node would have
failed. I had expected a budget to be enough, but the allocator kept the buffers that were freed. The last row costs
twice as many saves for a stream of small independent writes; `sheaf_buffer_size` buys those back. With blocks of a
fixed 256 KiB, eight files that were read in turn evicted each other's at every read, so a block now shrinks with
the number of open files. With 8 files the last row takes 42 MB at 8 ranks and 268 of 384 MB at 64. That is 4.0 MB a
rank, so all the slack is in the node's 128 MB.

A collective call needs a place on each of its nodes, which could deadlock. Taking them one by one in a fixed
order would cost a round for every node. So all nodes try at once, and if some fail, the call waits for the highest
of those and gives up the places below it. A team's place expires if its holder is in no save or load for a while,
since the holder may be waiting for a paused rank elsewhere, and would go on answering for the place.

## PnetCDF clobbered a local file

PnetCDF steps over `sheaf:` and calls `truncate` or `unlink` on the rest. The guide said so and advised odd names,
which was no protection. HDF5 passes the whole path to MPI, and was never affected; it now has a test too.

| option | verdict |
| --- | --- |
| hand PnetCDF a path that cannot exist locally | `ncmpi_inq_path` would show it, and a static PnetCDF never calls our `ncmpi_create` |
| **take over `truncate` and `unlink`** | within our `ncmpi_create` they do nothing for that one name |

With a static PnetCDF the only sign is that `sheaf:` lies just before the name in memory. That can also be true by
chance, because linkers store `"out.nc"` as the end of `"sheaf:out.nc"`. So the call fails aloud instead of
pretending, and only if the caller's program or library contains PnetCDF.

## Exit handlers

`exit` destroys a thread's thread-local variables before it runs the handlers, and tokio and the logger panic
without theirs. The C interface turned that into `SHEAF_PEER_LOST`. Here a second panic, in a destructor, aborted.

Running every call on a fresh thread would need no detection. But a new thread takes the loader's lock when it
first uses such a variable, so a call from a destructor under `dlclose` would deadlock (by reading; not tried). So
only a call from an exiting thread is moved (`sheaf/src/exiting.rs`), and only Sheaf's part of it: MPI is still
called from the application's thread. My first version looked only at markers that are set after a call, and missed
ranks that had started a runtime and never waited on it.

## Files that are open at MPI_Finalize

They were dropped without a word. Committing them all would make half a file the newest checkpoint whenever a program
finalizes on an error path. A sync after the last write is the one sign that the program meant the file to be whole.

Taking over `MPI_Finalize` would come too early, since HDF5 closes its files inside it, from an attribute of
`MPI_COMM_SELF`. Those attributes are deleted last first, so ours is set in `MPI_Init`. That also covers Fortran.
