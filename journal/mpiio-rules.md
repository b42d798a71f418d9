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
takes time in proportion to the ranks. If its limit on descriptors is below four for each rank, nonblocking calls go alone.

The hub has no redundancy. It lives and dies with rank 0, without which the file cannot be committed anyway. A paused
rank 0 makes the others wait. A request is never repeated, so a broken connection is an error, and never a pointer that moved twice.
It is not encrypted, and neither is MPI, through which the same numbers and the secret travel.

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

## external32

Converting through a buffer would make a save of each megabyte, or break the memory limit. So numbers are converted as
they are copied. A copy may end within a number, and copies come in any order, so the parts of such a number are kept until it is whole.
The bounds of a file type are worked out with the file's sizes, as the standard says.

## Errors

An error's code is its class, and programs compare the two. To keep that, and still give a reason, `MPI_Error_string` is taken
over and adds the reason for the thread's last error of that class.
