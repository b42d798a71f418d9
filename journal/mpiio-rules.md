# MPI-IO: the shared pointer, atomic mode and nonblocking collectives

Version 0.2 refused the first two, and made the third as independent calls. Other projects' tests use all three.
They have one problem in common: a rank needs an answer while the others are computing, and may not be in MPI at all.

## Who answers

Only the last of these was built. The others were ruled out by reasoning, not by measurement.

| option | verdict |
| --- | --- |
| an MPI window on rank 0 | must be made at every open, since `write_shared` is not collective. Over TCP it is served only while rank 0 is in MPI. A thread of ours could not use it |
| a hidden file under a lock, as in ROMIO | a cluster has no such file, and `flock` is silently local on GPFS |
| a record in the catalog | a sync for each call, for a number that need not outlast the job; and a folder would need another way |
| **a thread in rank 0, over TCP** | works for every store and MPI, whatever rank 0 is doing |

That thread is the hub (`bindings/mpiio/src/hub`). An open costs it two reductions and a broadcast, and ranks connect
only when they first need it. It is a star, and so does not scale as MPI's trees do: rank 0 holds up to two sockets for each rank, and a round
takes time in proportion to the ranks. If its limit on descriptors is below eight for each rank, nonblocking calls go alone.

The hub has no redundancy. It lives and dies with rank 0, without which the file cannot be committed anyway. A paused
rank 0 makes the others wait. A request is never repeated, so a broken connection is an error, and never a pointer that moved twice.
At first it was not encrypted, since MPI is not. Between machines [it now is](bugs/bytes-in-the-clear.md).

## The shared pointer

The hub only adds. Setting the pointer is collective, so every rank notes the new origin and counts one more epoch, and
the hub starts from zero when it sees a new epoch. So `set_view`, which HDF5 calls twice for each collective write, sends
nothing. Ordered calls gather their lengths through MPI, and rank 0 adds the sum in its own memory.

## Atomic mode

A lock covers a call's range, from its first byte to its last, and is granted once no older request conflicts. Under it a
rank drops what it has cached, moves its bytes, and publishes them. Collective calls do the same, rank by rank. A collective write
lets each *byte* come from any rank that wrote it, and atomic mode wants one order of whole calls. Finding out that the ranks
do not overlap would keep the usual case collective. That was not built, since we know of no model that saves in atomic mode.

## Nonblocking collectives

The start may not wait for other ranks, and the layer may not call MPI from a thread of its own.

| option | verdict |
| --- | --- |
| do the work in `MPI_Wait` | hangs if one rank waits while another is in `MPI_Recv`, which is legal. Nothing overlaps |
| ask for `MPI_THREAD_MULTIPLE` in `MPI_Init` | slows all of the program's messages, and some transports refuse it |
| complete the request at once, and block in its query function | `MPI_Test` would wait for other ranks |
| **a thread that agrees through the hub, and taking over `MPI_Wait` and `MPI_Test`** | runs the same code as a blocking call |

Taking over those nine functions also lets a failure reach the file's error handler. MPI gives that of a generalized request
to `MPI_COMM_WORLD`'s, which aborts.

What keeps this from hanging is that **going alone is always correct**, so being collective is only an optimisation, which the
hub decides for all. Ranks go alone if one is 10 s late or cannot connect, and then at once until it has caught up. They also do
if they cannot all take the file's lock within a second. That happens in a legal program: one rank is in `MPI_Barrier`, where the
layer publishes writes under that lock, and another is in `MPI_Wait`.

### Two wrong guesses

I had taken agreeing to be all that the threads needed. But on an ordinary path, tiny pieces are exchanged between the ranks
through MPI, and without that each rank wrote its own. So the threads now connect to each other (`hub/peers.rs`), after checking
that each can reach the next. These are the seconds from open to close, sync included, for 4 ranks that each write a column of
8-byte numbers (`tests/clients/columns.c`, MPICH). The machine was busy. Each is the range of three runs, or one run, in
[results/mpiio-nonblocking.txt](results/mpiio-nonblocking.txt).

| | 64 MB, a local disk | 6.4 MB, CephFS with four clients |
| --- | --- | --- |
| ROMIO, `iwrite_all` | 1.06 to 1.16 | 0.34 to 0.91 |
| Sheaf, `write_all` | 0.11 to 0.14 | 0.33 to 0.85 |
| Sheaf, `iwrite_all`, no exchange | 0.18 to 0.24 | over 60 |
| **Sheaf, `iwrite_all`** | 0.11 to 0.39 | 0.29 to 0.70 |

One earlier run of `write_all` on CephFS stalled for six minutes, until it was ended. Nothing was captured, 63 more runs did not
stall, and the cause is not known.

I had also expected the hub's rounds to cost nothing beside a call. MPICH's `iwriteatallf90` makes thousands of calls of four bytes,
and waits for each. It took 22 s on a path and 69 s on a cluster, where ROMIO takes 1. Now a rank with one small run moves it at once, and its
thread joins the call with nothing, in case others need it. If no rank has bytes left, the call is one round. That gives 5 and 7 s.
A rank that is 256 calls ahead of its thread stops taking this shortcut, so that the queue stays short. Nor does a read take it
after a collective write: `tests/clients/mixed.c` found that it then missed bytes that other ranks had yet to publish. MPI allows that, but ROMIO's users do not expect it.

## external32

Converting through a buffer would make a save of each megabyte, or break the memory limit. So numbers are converted as
they are copied. A copy may end within a number, and copies come in any order, so the parts of such a number are kept until it is whole.
The bounds of a file type are worked out with the file's sizes, as the standard says.

## Views

A type's tree gives, without being flattened, its lowest and highest byte and whether its runs ascend. That is enough to refuse what
ROMIO refuses. Copies of a file type may also overlap *each other*, which MPI forbids and ROMIO does not check. Only an access that spans
two such copies is refused.

## Errors

An error's code is its class, and programs compare the two. To keep that, and still give a reason, `MPI_Error_string` is taken
over and adds the reason for the thread's last error of that class.

## Other projects' tests

Tests that pass, at Debian's versions ([results/mpiio-suites.txt](results/mpiio-suites.txt)). Where there are two figures, they are with MPICH and with Open MPI.

| | tests | ROMIO | `SHEAF_PATHS` | `sheaf:` on a cluster, in segments, or flat |
| --- | --- | --- | --- | --- |
| MPICH's C tests | 30 | 30; 16 | 30; 29 | 29; 28 |
| MPICH's Fortran tests | 27 | 27; 24 | 27; 27 | 27; 27 |
| ROMIO's | 25; 21 | 25; 20 | 25; 21 | 24; 20 |
| HDF5's `testphdf5` | 55 | 55; 55 | 55; 55 | 51; 51 |
| six more of HDF5's programs | 6 | 6 | 6 | 5 |
| PnetCDF's C tests, less two that skip themselves | 73 | 73 | 73 | 68 |
| mpi4py's | 42 | 38 | 42 | 42 |

The one failure on an ordinary path is `fileerrret` with Open MPI, which fails with ROMIO too. Every further failure on a `sheaf:` path is
a test that also makes POSIX calls on it; [the guide](../docs/mpiio.md#other-projects-tests) lists them. PnetCDF's tests open thousands of small files, and
take four to five times ROMIO's time on a `sheaf:` path.

## The stall on CephFS

It happened again, and this time was looked at. One rank waited for a `stat`, and the kernel had one FUSE request outstanding. The metadata server had
none, and all of ceph-fuse's threads were idle. So the request had been lost.

When ceph-fuse 16.2 detaches itself it closes descriptors 0 to 2. Those then became the pipes through which libfuse splices its requests. Run in
the foreground, it turns out to print `fuse: writing device: Directory not empty` about forty times a client in these tests. Detached, that text would go into a pipe of
requests. We did not catch such a write in the act, so this is the likely cause and not a proven one. `scripts/cephfs` now keeps ceph-fuse in the foreground.

## The shortcut for small nonblocking calls is gone

Returning at once meant that a rank did not hear of another's bad argument, against promise 2. Now every request waits for one round with the hub, and
if no rank has an error or wants a collective call, each then moves its own run. A call of four bytes and its wait take 0.3 ms, where an independent one
takes 5 µs and ROMIO's 8 µs.

## Writing over a collective write

A review found that adding a late rank's segments to the draft again could undo newer writes. Putting the deferred segments *under* the late ones
would avoid adding anything twice, but compaction mixes the layers. So all that the ranks published since is added again in order, and nothing is if another open
has written meanwhile (`crates/core/src/open_file/history.rs`). At `MPI_THREAD_MULTIPLE` every barrier publishes rank by rank, and a read after it could give the older
write. There, collective writes are no longer deferred, which costs each three syncs.
