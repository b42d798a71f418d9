# The promises that the recorded check does not reach

All of this is of e1a029f6, and was done by someone who had written none of its code, on a machine of 32 cores with a load average of 60 to 480.

[The check](../testing/check/README.md) reaches 56 of [the 80 rows](../docs/promises.md), some only in part. For the rest we read the tests that the list names, and all of them exist.
Where it was doubtful that they would fail, we broke the promise for a while and ran them. A row that was only read has not been shown to fail.

## Mutated

In each of these seven rows the mutation got past the named tests that bear on it. Other tests were not run with it, but for the simulator in row 35.
The stricter test fails with the mutation, and passes without.

| row | the mutation | the stricter test |
| --- | --- | --- |
| 27 | a save commits, and says `NO_MEMORY` | `no_memory.c` now looks for each refused save |
| 35 | the old list of arrays stays until after the file is replaced. The simulator did see that, in 7 of 40 seeds | `folder.rs`: `a_crash_just_after_a_flat_file_is_replaced…` |
| 51 | each open repeats the notice | `test_paths.py`: `test_the_notice_is_not_repeated…` |
| 54 | root's close does not keep the owner | `test_paths.py`: `test_the_owner_and_the_group_are_kept`, which also sees a lost group |
| 59 | `MPI_Finalize` commits an ordinary file that is not synced | `test_endings.py`: `OrdinaryEndings`. It had only stored files |
| 63 | `SHEAF_FILES` comes before the prefix; `SHEAF_PATHS` comes before `SHEAF_FILES`, which a unit test in `routes.rs` also covers | `test_named_files.py`: `test_a_file_goes_the_first_way_that_fits` |
| 68 | the library handles a real-time signal | `interface.c`, which stopped at signal 31 |

The test for row 59 found [a bug](bugs/paths-finalize-ignores-a-later-handles-sync.md).

## Read

| row | tests | why they would fail |
| --- | --- | --- |
| 15 | `server/fences.rs` | a fenced write must be refused, also after a restart on an empty disk. One case is a known issue |
| 32 | `format/golden.rs` | each stored file must decode to its sample. None has changed since f2a3dec |
| 39 | `directories.rs` | saves and loads of seven such names must be `INVALID`, and leave the folder empty |
| 43 | `starting_from.rs` | the other folder's inodes and times are compared, and the new one is read after the other has gone |
| 44 | `folder.rs` | five saves with the defaults must still replace the flat file, and keep four |
| 45 | `bad_folders.rs` | all ranks must print one status, and what was saved must still be exported |
| 46 | `folder.rs`, `checkpoints.rs` | the stored bytes are bounded after expiry, and after a job is overtaken. A dead job's share is measured only in a folder |
| 52 | `test_path_crashes.py`; `DeadJobs` in `test_paths.py` | it is the second that has a synced draft outlast two commits, each of which names it |
| 60 | `test_stored_closes.py`, `test_small_calls.py` | the bytes of separate opens and the kept numbers are exact |
| 61 | `test_rules.py`, `test_small_calls.py` | files are compared with bytes that are worked out without the layer |
| 62 | `test_memory.py` | peaks are held to the limit, and a planted spike must be seen |
| 69 | `test_python.py`, `test_xarray.py`, `arrays.rs` | each uses a number again under an open reader, and requires `Expired` |
| 70 | `test_compiled.py`, `test_python.py` | Fortran's cells are compared with numpy's, and all ranks must be told of one's mistakes |
| 77 | `strangers.rs`, `testing/fuzz` | every listening socket must refuse three kinds of stranger, and answer the key. `make fuzz` was not run |
| 78 | `net/frames.rs` | the wire is searched for the plain bytes, and a flipped bit must be noticed |
| 79 | `other_users.rs`, `looking.rs` | a link is planted at each name, and its target must not change. The owner must save after others have looked |
| 80 | `folder_access.rs`, `test_strangers.py` | an old run's secret and another user are refused, and 1,100 idle connections a socket fail no call |

Of these rows the check reaches only a part, and the rest was read.

| row | the part | tests |
| --- | --- | --- |
| 28 | gigabytes | `patterns.rs` reads back a piece of over 4 GiB |
| 31 | wrong cluster files | `old_files.rs` kills servers, or has one with the old file maintain, and then reads |
| 42, 76 | `mount` | `looking.rs` compares the folder before and after; `mount_faults.rs` requires `EIO` or the right bytes |
| 49 | a draft that lacks a write | `test_path_crashes.py` refuses each call in turn, and requires the old file unless the close succeeds |
| 50, 53 | rarer calls; another program's change | `test_paths.py` compares with MPI alone, and requires `MPI_ERR_FILE_IN_USE` |
| 55 | name servers | `test_nameless.py` has the shared name server, and `test_stored_closes.py` the launchers |
| 57 | calls other than closes | `mistakes.c` and `overlapped.c`, in `test_rules.py`, give one rank a bad argument |
| 64, 66 | halos and several axes; ranks that differ | `arrays.rs` compares halos too; `metadata.rs` has twelve mistakes of one rank |

## Other projects' tests

These are the tests that pass, with a release build, on one machine, and with the files in memory. They are from Debian's sources, and each count is [as it was before](mpiio-rules.md#other-projects-tests).

| | tests | MPI alone | `SHEAF_PATHS` | `sheaf:` on a cluster, in segments, or flat |
| --- | --- | --- | --- | --- |
| HDF5 1.10.8's `testphdf5`, with each MPI | 55 | 55 | 55 | 51 |
| six more of HDF5's programs, with MPICH | 6 | 6 | 6 | 5 |
| PnetCDF 1.12.3's C tests, with Open MPI | 73 | 73 | 73 | 68 |

None failed. The ten that [also make POSIX calls on the path](../docs/mpiio.md#other-projects-tests) were not run on `sheaf:`. The earlier record does not name its six programs, so ours may differ:
`t_mpi`, `t_pread`, `t_init_term`, `t_pshutdown`, `t_prestart` and `t_filters_parallel`. The tests of MPICH, ROMIO and mpi4py were not run again.

netCDF 4.9.0's twelve parallel tests had no earlier record. With Open MPI all pass alone and under `SHEAF_PATHS`. Under `SHEAF_FILES` ten pass on a cluster and in segments, and eleven in `flat`, as with f2a3dec.
`tst_parallel5` makes a file without MPI-IO. In `tst_mode`, `nc_abort` calls `remove` on the path, where only `flat` has a file.

## Chaos

Only a debug build has faults at named steps, and full or failing disks. Ours held the mutations above, switched off.

| store | build | seed | faults | saves and loads that succeeded | violations |
| --- | --- | --- | ---: | ---: | --- |
| etcd | release | 270601 | 317 | 627 and 1,169 | none |
| segments | release | 270701 | 120 | 332 and 448 | none |
| flat | release | 270801 | 136 | 328 and 1,073 | none |
| etcd | debug | 270602 | 333 | 659 and 1,028 | none |
| segments | debug | 270702 | 120 | 361 and 1,030 | none |
| flat | debug | 270802 | 136 | 275 and 1,171 | none |
