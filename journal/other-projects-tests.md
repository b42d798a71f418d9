# Other projects' tests, after held writes

[Held writes](held-writes.md) and [the shared flat close](flat-close.md) came after [the last run](rows-outside-the-check.md#other-projects-tests) of these suites.
So a tester who wrote none of that code ran them again, on the release build of 5317677e. The files were in memory, and most tests had 4 ranks. The machine was overloaded, so no time here is a measurement.

## The counts

These are the tests that pass. Stored files were chosen by `SHEAF_FILES`. Open MPI was used with ROMIO, unless a row says otherwise.

| | tests | MPI alone | `SHEAF_PATHS` | `segments`; `flat` | five servers | all held |
| --- | --- | --- | --- | --- | --- | --- |
| HDF5 1.14.6's `testphdf5`, with each reader run after its writer | 57 | 57 | 57 | 52; 52 | 52 | 52 |
| ten more of HDF5's programs | 10 | 10 | 9 | 6; 6 | 5 of 5 | 5 of 5 |
| PnetCDF 1.12.3's C tests, less `nc_test` | 66 | 66 | 66 | 64; 64 | 64 | 64 |
| its `nc_test`, in CDF-5 | 1 | 1 | 0 | not run; 0 | | |
| its C examples, less one that needs an input | 25 | 25 | 25 | 25; 25 | | |
| netCDF 4.9.0's parallel tests | 12 | 12 | 12 | 11; 11 | 11 | 11 |
| ROMIO's, with MPICH 4.0.2 | 25 | 25 | 25 | 25; 25 | 25 | 25 |
| the same with Open MPI | 21 | 20 | 20 | 21; 21 | | |
| MPICH's C tests | 27 | 27 | 27 | 26; 26 | 26 | 26 |
| the same with Open MPI | 27 | 14 | 14 | 25; 25 | | |
| the same with Open MPI's own OMPIO | 27 | 26 | 26 | | | |

Most of these tests write too little for a rank to hold it. So the last column is a trial build, in `segments`, that holds every collective write that it can, however small.

The files that PnetCDF's, ROMIO's and MPICH's tests leave were also compared with the control's. Five tests' files differ. In three, the control has stray bytes where Sheaf has zeros, and the values are the same.
One writes memory that it has not set, and one writes through the shared pointer in no order.

## Why the others fail

None read or committed a wrong byte, and none failed because of held writes.

| tests | cause |
| --- | --- |
| `calloc`, `chkallocser2par`, `fltread`, `cmpdsetr`, `extlink`, `t_pread`, `t_filters_parallel`, `modes`, `tst_misc`, `tst_parallel5`, `simple_collective` | They also reach the file without MPI-IO. All pass under `SHEAF_PATHS` |
| `t_prestart` | [An earlier rule](hdf5-endings.md) does not commit what `t_pshutdown` leaves to `MPI_Finalize` |
| `nc_test` | **It passed under `SHEAF_PATHS` before.** It aborts a new file after `ncmpi_enddef` and `ncmpi_redef`, and opens it again. Since e4ab448f [such a file is not committed](bugs/pnetcdf-abort-commits-without-a-pending-write.md), on purpose. Without that one case it passes, there and in `flat` |
| `t_pmulti_dset` on a stored file | It was stopped at our limit. In `segments` it passed 23 of its 38 cases in 330 s, and failed none. The control took 43 s. The cause of that time was not looked for |
| `zero_count` with Open MPI | The pattern was made to leave its input to MPI, which fails it alone too |

Without the cases that use HDF5's serial driver, `t_filters_parallel` began 754 cases in 150 s, all held and in `flat`, and failed none. It was stopped then.
Under `SHEAF_PATHS` it and `t_pmulti_dset` first ran into our limit of 100 s, and then passed with a longer one, in 88 s and 166 s.
`t_cache_image` and ROMIO's `creat_excl` did not end in 100 s without Sheaf either, and are not counted. Nor are the tests of many gigabytes, `t_cache`, and those in Fortran.

## What was mended

- **A holder whose flush failed half way left its object open on the servers.** This was [a reader's doubt](fresh-seeds.md#a-reading-of-these-fixes), and it was real. After four quick restarts in turn a read failed,
  and if 40 writes followed, the save was lost, with an error. A flush for another rank's read had the fault too, so the flush itself now finishes the segments when it fails.
  It shows only while the ranks' rows have gaps, and while the lack lasts for a second try. The test is `stored/holder_that_lacks_a_window_leaves_its_object_open`.
- **Under `SHEAF_FILES='*'`, a netCDF-4 program was told to move `/proc/PID/exe` away.** The layer read the program's symbols through its own `fopen`. Only the message was wrong.
  The test is `stored/wide_pattern_tells_a_netcdf_program_to_move_itself_away`.

## Random calls on four files at once

[The earlier review](review-of-held-writes.md) does not list files that compete for a rank's buffer. So four ranks wrote four files, on communicators that overlap, in 300 random steps: uneven rows with gaps, ranks with no part,
up to 20 MiB at once, reads, resizes and reopens, with `sheaf_buffer_size` from 1 byte to 6 MiB and with compression. Each read and each last checkpoint was compared with a copy in memory.

All 22 seeds passed, five of them on the trial build. Four had a thread for each file, two paused ranks, seven killed one, and one lost a server's disk.
Four restarted servers all the while, 176 times in all. Those made no large independent writes, whose fault [is known](../docs/bugs.md#through-mpi-io).
One seed first hung twice, in the `MPI_Comm_dup` that mpi4py makes for its first reduction while it holds Python's lock. That was the tester's mistake.
Without Sheaf the same program failed its check until ROMIO's collective buffering and sieving were turned off, and then passed.
