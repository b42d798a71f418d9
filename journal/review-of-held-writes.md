# A review of held writes and the shared flat close

A tester who wrote none of the code tried [held writes](held-writes.md), [the shared flat close](flat-close.md), and the refusals of a wrong MPI and of a GPU's memory.
The build was the release build of 84962200. The control was a build from before held writes.

## What it found

No run read or committed a wrong byte. Three faults that the older build survives cost a whole save, always with an error.

| find | cause | state |
| --- | --- | --- |
| A read of held writes fails the close, if the reader briefly has no descriptors or the holder has no memory | any error in collecting them counted as a lost write | fixed: `stored/read_that_fails_costs_held_writes` |
| So does a barrier with ranks outside the file, if the holder cannot start a thread | each request starts one, and the barrier cannot keep its order without the answer. With one thread started beforehand it still failed, 3 times of 3, for lack of 2 MiB for a window, so that was dropped | open, and new with held writes: `stored/barrier_beside_a_holder_without_memory_loses_the_save` |
| After a quick rolling restart, reads of a held write fail. So does a compaction, and with it the close | see below | [fixed for collective writes](held-writes.md#what-went-wrong): `stored/rolling_restart_fails_a_read_of_held_writes`. Open for independent ones |

A rank's object stays unsealed for 3 s. A part whose server restarts meanwhile enters the draft with a boot that no server has, and only the close rebuilds such parts.
With more of them than parity covers, nothing else can read the segment. Large independent writes fail such a read on the older build too, but its collective writes were sealed before they returned.
Restarts that began 12 s after the write did no harm. A file that was committed after them survived the loss of a further server.

## What held

| try | runs |
| --- | --- |
| Random calls against a copy in memory: overwrites, reads alone and together, sizes, second handles and opens, reversed and partial communicators, read-only opens, atomic mode, `external32`, ordered, split and nonblocking calls, ranks that overlap, and 17 MiB at once | 17 seeds of 250 steps on 2 to 4 ranks of both MPIs, in `flat` on XFS and tmpfs and on servers. In `segments`, 10 seeds on aa7d1ed0, and 9 on a debug build with the first fix |
| HDF5 with plain, chunked and deflated datasets, and PnetCDF with records and redefinitions, both with reads between writes | 14 runs in the three stores, and 2 without Sheaf |
| One call on the folder fails, in held writes or in a shared close, or its rank is killed or is 12 s late | about 100 places. Each close gave all ranks one result, and the file was the old one or the new one |
| A holder that is paused for 45 s, a full folder, a server that loses its disk, `MPI_Finalize` with and without a sync, and a delete | one or two each |
| Time steps of several variables, which pile up the ranks' layers | up to 64 ranks in a folder, and 16 on servers |
| The right MPI by `dlopen`, without PIE, linked, through Fortran, mpi4py and conda's MPICH 5, and with a profiler before or after the layer | none was refused |
| A stand-in for CUDA's driver that gives five different errors, with `MPI_BOTTOM` and a null buffer | none was refused |

The random calls also failed their own check without Sheaf, once under each MPI, and the cause was not traced. They pass on the older build, which was therefore their control.
Several machines, a real GPU, Btrfs and a network's file system were not tried.

## The tests that changed

| test | verdict | why |
| --- | --- | --- |
| `interfaces/stranger_takes_every_permit` | as strict | Its verdict and the check of its set-up are the same. The second save tried the stranger's names 797 times, against 814 for the old script on the older build. The old script now misses, since no aggregator starts |
| `test_strangers.StrangersInFolder`, `stored/briefly_full.c` | as strict, by reading | The first has the same setting for the same reason. The second knows a further name of the same object |
| `test_memory.py`, `crowd.c`, `test_small_calls.py`, `test_folder.py`, `kit.py` | as strict, by reading | Cases and a note on failure were added, and no assertion or limit changed |
| `test_a_hundred_variables_make_a_file_or_two_for_each_rank` | lighter | It has the same bytes and bound, but a tenth of the rows. The first load makes 14 files and the second 7, of 8 allowed. It is new, and a revision for each variable would still fail it |
