# The MPI-IO layer refuses what it cannot protect

**Problem.** Five known losses came of one habit. Where the layer could not tell or could not protect, it went on, and guessed or warned.

| what it did | how a save was lost | shown by |
| --- | --- | --- |
| `H5close` committed, and a failing exit [took that back](bugs/h5close-before-a-failing-exit.md) | a kill, a first save or a stripped program kept half a save | `stored/h5close_commits_half_a_save` |
| in a stripped program it [read machine code, and judged a file by its content](bugs/stripped-programs-sync-and-abort.md) | only x86-64 was read, and a late `nc_abort` committed | the README of 5ba9d2ef |
| a file that could have no copy was written anyway | a crash tore its only version | `paths/crash_tears_a_file_in_a_closed_directory` |
| a copy was emptied for a write that lacked room | the same, on any full disk | `paths/full_disk_empties_the_copy_of_a_file_that_is_left_to_mpi` |
| `SHEAF_FILES='ice.rst ocean.rst'` gave a warning | neither file was stored. PnetCDF was then told that an earlier job's did not exist | `stored/mistake_in_a_list_passes_for_a_missing_file` |

Three more had been found only by reading, and got their scripts first. A static PnetCDF's abort of an update committed `2 1`, and a session and HDF5's subfiling wrote with no copy.
No package has an HDF5 with subfiling, and MPICH 4.0 and 5.0 open no file in a session at all. So those two scripts use stand-ins.

**Rules.**

- `H5close` commits only a flushed file. It returns no error, since HDF5 1.10 would crash. So the job's later opens fail, until it creates the file anew.
  That includes opens for writing, or an update would be laid over the older save.
- A program that hides the symbols of a static HDF5, netCDF or PnetCDF may not write.
- No copy, no write. A copy never gives its room up.
- A list that may not mean what it says fails every open without the prefix, since any of them may be the file that was meant.

## Options

| question | option | |
| --- | --- | --- |
| how to know a hidden library | by the name of one of its settings, such as `PNETCDF_SAFE_MODE` | The first trial. A program that only sets that variable, and links the library dynamically, has the name too |
| | by "NetCDF: HDF error" | A model may quote it, and PnetCDF has a copy of it |
| | **by a rare message, without the symbol that comes with it** | Chosen. It is asked of each program or library on the stack, once |
| a static PnetCDF's abort of an existing file | refuse every static PnetCDF | It would have ended `printf.c` too. But sites link it so, and such programs work |
| | never commit | An abort in data mode is a close to PnetCDF, so a right program would lose its writes |
| | **ask PnetCDF for its pending writes** | Chosen. It still lists the file while it closes MPI's handle. If it cannot be asked, nothing is committed |
| how the job's later opens learn of it | a list in each process | Built first, and kept, since it needs no room. A rank that had no part in the close read the older save |
| | mark the file for every job | The restart after a crash would be refused too |
| | **also a note, or a mark, with the job's name** | Chosen. It costs each of HDF5's opens for reading one look at the store |
| a late abort in place | refuse later opens if the job has another writer | Tried. An idle writer does not keep the bytes from being put back, so the script's control was refused |
| | **refuse them if the copy is still there after the abort** | Chosen |
| no room for a file twice | fail the open | A restart that opens its file for writing, and only reads, would fail on a full disk |
| | **fail the first write** | Chosen |
| ranks that open one file by two hard links | refuse, since a rank's first write could not make the copy | Tried. But the file can be copied |
| | **the leader copies it at the open** | Chosen |

**A twin.** On a full disk, a close of a file that is left to MPI removes the list of its handles, which it cannot rewrite. Each later close then took itself for the last.
With three, the copy went while one still wrote (`paths/full_disk_retires_the_copy_under_a_third_writer`). Now the copy stays in that case, at the cost of a needless stop.

**A trap.** Only the leader knows whether an abort was undone. A collective step that depended on that hung `stored/pnetcdf_abort_beside_a_writer_empties_the_file`.

## What could not be deleted

The taking back of commits, the reader of machine code and the guesses by content have gone. Two more mechanisms were meant to go, and have stayed.

- **`shim/printf.c`.** A static PnetCDF that has its symbols may still write. Its `ncmpi_close` cancels pending writes before it closes MPI's handle, so it cannot be asked then. Its warning remains the only sign.
- **The `.replaced` versions.** On an ordinary path they are the previous version that is kept after h5py's close in an exception, and after a file is emptied, partly written and closed.
  Either may be any close. Without the disk's watcher and the entry in glibc's table of streams, such a version would cost a model's other output its room, in silence.
  So a rank that fills a mapped file on a tight disk can still die. To free the room in `ftruncate` or `mmap` would mend only the case in which one file alone outgrows it, and was not built.

## Other projects' tests

These ran with Open MPI, an unoptimised layer and files in memory. HDF5's were linked statically. Of PnetCDF's 73, only those that build without its own `configure` were run.

| | tests | MPI alone | `SHEAF_PATHS` at 5ba9d2ef | `SHEAF_PATHS` now |
| --- | --- | --- | --- | --- |
| HDF5 1.10.8's `testphdf5`, as one run | | passes | passes | passes |
| `t_mpi`, `t_pread`, `t_init_term`, `t_pshutdown`, `t_filters_parallel` | 5 | not run | not run | 5 |
| `t_prestart` | 1 | 1 | 0 | 0 |
| PnetCDF 1.12.3's C tests | 60 | not run | not run | 60 |

`t_prestart` reads a file that `t_pshutdown` has left to `MPI_Finalize` without a flush, so [an earlier rule](hdf5-endings.md) fails it.

Ten spellings of a list, with other line ends, encodings and blanks, were tried as `SHEAF_FILES`. Nine stored both files, and the empty one counts as not set.
