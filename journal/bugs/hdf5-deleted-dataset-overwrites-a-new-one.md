# A converted HDF5 write stayed in a rank's buffer (open in part)

**Showed.** On a stored file, a collective `H5Dwrite` that converts its type took effect after a later `H5Dset_extent` or `H5Ldelete`, although the program's `MPI_Allreduce` came between.
Shrinking the dataset lost written cells, and a dataset that was made anew had old bytes. Every call succeeded.

**Found by.** A tester.

**Cause.** HDF5 makes that write as independent ones, and counts on POSIX, where any message orders them. The layer published only at barriers and at HDF5's own collectives.

**Fix.** A rank publishes its independent writes to HDF5's files before any send, receive, collective or synchronisation of a window (`shim/ordering.c`). After one of those, or a wait or test,
its next independent read asks for the newest revision. It does both alone, so the ranks need not agree on anything.
Publishing each write before it returns was not tried: HDF5 makes one for each row of a converted hyperslab, and each would cost three syncs.

**Test.** `stored/hdf5_deleted_dataset_overwrites_a_new_one`, `stored/hdf5_shrinking_loses_a_collective_write`, `stored/hdf5_write_is_overtaken_by_a_message`.

**Cost.** Each rank that has such writes makes a revision of its own at its next message, with three syncs, and the ranks take turns at that. An `MPI_Barrier` straight after the write is still cheaper.
On a crowded machine, 3 ranks with an `MPI_Allreduce` after each write saved ten datasets of 12 MB in a folder in a median of 2.3 s, against 1.8 s before, and 100 tiny ones in 6 to 10 s against under 1 s.
A tester's four ranks, with one small write and one message in each step, took 80 ms a step against 0.02 ms, and [much space](lost-revisions-fill-the-store.md).
A thread that sends or probes may be the one that publishes. That crashed one with a stack of 64 KiB, and 80 KiB was enough.
The first independent read after a message costs one look at the store. A process in which HDF5 has opened no stored file for writing pays one test in each of these calls.

**Still open.** With no message after the write: `stored/hdf5_write_that_no_message_follows_comes_late`. That is HDF5's own race, and without Sheaf the same program went wrong in 2 of 12 runs on a crowded machine.
With Sheaf it goes wrong nearly always. No code was tried. The ranks would have to wait for each other at the end of `H5Dwrite`, where HDF5 makes no call of MPI's.
