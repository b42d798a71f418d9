# A review of the MPI-IO layer's rules

The tester was a language model, which had written none of the code. It had half an hour, an unoptimised build and one busy machine.
It ran separate jobs of two ranks under both MPIs, with plain MPI-IO, h5py, netCDF-4 and PnetCDF, in both folder formats and on ordinary paths.
Servers were reached only by the scripts below. Each script is in `testing/regressions/stored`, and failed before its fix.

## Fixed

| what happened | the rule now |
| --- | --- |
| After a delete and a crash, h5py's mode `a` was refused, created the file exclusively, started cold, and so took the last save | an exclusive creation fails while another job's delete is undecided |
| The library's loads and `sheaf export` gave a provisional mix without a word | naming the newest fails as an open does. Reads by number do not |
| `SHEAF_KEEP_EVERY` pinned closes from the middle of a save. `ls` did not show it, and `rm --after` accepted such a mix | `ls` shows them, and going back settles only what is no mix. The pins stay, since every close that overwrites an HDF5 file looks the same |
| Under `SHEAF_FILES`, a delete and then `NC_NOCLOBBER` failed, since netCDF found the flat file or the signpost | that look asks the store |
| A model that looks first started cold after an unfinished first save | the look finds a file whose open is going to be refused |
| On an ordinary path, a look after a delete and a crash found nothing | it finds a stand-in too, unless the process knows the deleting job for its own. Each look that misses costs one more `stat` |
| A save that began by adding to another job's ordinary file got out of step | closed if all ranks make the open. It costs one more flag in a reduction |

## Left open

| what happens | why it was not fixed |
| --- | --- |
| A reader without MPI-IO gets a provisional mix at the path | the job's own plain reads must see its closes. It is [now refused](provisional-closes.md#a-reader-without-mpi-io) wherever the layer is loaded |
| A save that begins by adding to its own job's file gets out of step | the same closes are also a save that ends by adding, followed by a whole one. It is [now refused](provisional-closes.md#a-file-that-grows), but for one history |
| A job's own `stat` finds a stored file that it has deleted | each look that succeeds would have to ask the store |
| An HDF5 file that is opened for writing, and only read, becomes provisional | HDF5 rewrites its superblock, and only a comparison of bytes would show no change |
| `_exit(0)` is no good end | no exit handler runs |
| The advice for a provisional file in `SHEAF_FROM` finds no file | no time |

## Tried, and right

A folder copied after the crash; `SHEAF_KEEP=1` with ranks in turn; `SHEAF_UPDATES`; a delete before, after and beside a provisional close; the signpost's removal at a good end;
a rename or an `unlink` of a provisional path; a rank that exits with 1; `MPI_Finalize` in an exit handler; a fork after it; a single rank with no launcher, and under `sheaf run`.
No correct program hung at its exit. Full disks, several machines, Fortran, Slurm and jobs in which some ranks lack the layer were not tried.
