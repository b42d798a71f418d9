# Review 8: ordinary paths, passed through to MPI

Someone who had not written the code tried to lose data under `SHEAF_PATHS`, starting from promises 12 and 13. Each program ran with and
without the layer, under MPICH and, where it mattered, Open MPI with OMPIO and with ROMIO. The build was a debug one, and the machine's
load was 40 to 130 on 32 cores. This is what was found, before any fix.

## Wrong, with every call successful

| what happened | why |
| --- | --- |
| On a 10 MiB disk, 8 MiB were written over a file of 4. The close committed a file that lacked 2 MiB. MPI alone wrote it all | only `errno` was watched. OMPIO's short write sets none, and a nonblocking write fails later |
| A `FILE*` that was kept across two opens lost its later writes, and a kept reader read old bytes | after the first commit Linux calls the descriptor `NAME (deleted)` |
| Deleting through a symbolic link removed its target | the resolved path was removed |
| A rank without the setting wrote through PnetCDF's own handle, and the commit dropped its bytes | for an emptied file only the inode was compared |
| The same, after a rank was paused for 100 s in the election | the others gave up after a minute, and had no name |
| With a name server that jobs share, a dead job's bytes were committed | a rank that the dead job had not used took its name |
| With `romio_no_indep_rw`, a rank saw an empty file | it opened the draft after another handle had committed that |
| A later handle's close succeeded, and its bytes were not in the file | another job had swapped in its copy |
| `NC_NOCLOBBER` overwrote a new file that the job had open | PnetCDF's `lstat` saw none |

## Stuck, aborted or refused, where MPI alone is not

- Threads that made their first opens together hung or aborted in 9 of 10 runs, against none. No file had to match.
- Another job's commit removed a draft in the middle of its open. OMPIO then hung, and MPICH wrote in place.
- A path of 221 bytes overflowed a buffer in OMPIO, and a name of 228 broke ROMIO's shared pointer. A draft's path is 34 bytes longer.
- A failed open of the draft reached a fatal error handler. MPICH ran out of communicators at 1,024 files.
- A dead job's unsynced draft filled the disk, and every restart then failed.
- Closes failed after `MPI_Comm_spawn`, in a folder that cannot be listed, in a renamed folder, and after a refused `set_size`.
- A static PnetCDF 1.15 could create a stored file, and could not open or delete it.

## Jobs on one file, with faults

Four jobs of three ranks updated one file at a time. Each logged what it was told, and the file recorded whose updates it held.

| | |
| --- | --- |
| rounds, jobs | 533, 2,132 |
| kills, pauses | 346, 395 |
| calls that failed, were stale, acted and failed, were sent twice | 180, 180, 193, 174 |
| removals of empty directories | 176 |
| jobs whose closes all succeeded | 1,294 |
| rounds in which no job left the file to MPI | 464: no lost close, no dead job's bytes, no lost synced draft. One hang |
| rounds in which one did, after a fault or a rival's commit | 69: five with a lost close, one with a dead job's bytes, one hang |

In 26 of the 464 only some ranks' updates were in the file. All were of jobs whose ranks opened it separately, as promise 12 allows.

## Others' programs

| | pass alone | with the layer |
| --- | --- | --- |
| MPICH | 214 | 212 |
| Open MPI, OMPIO | 230 | 228 |
| Open MPI, ROMIO | 217 | 215 |

These are the tests of MPICH (C and Fortran), ROMIO, HDF5, PnetCDF and mpi4py. The same two of PnetCDF's ran out of time in each. Given longer, they
passed under MPICH: in 57 and 148 s on the busy disk, and 6 and 20 s in memory. Alone they had taken 2 and 11 s.

| killed in mid-write | alone | with the layer |
| --- | --- | --- |
| miniWeather, shared and static PnetCDF | the header says 4 records, and there are 3.5 | 3 whole records |
| LAMMPS's dump | 5 frames | 5 frames, in `sheaf-incomplete/` |
| LAMMPS's restart file | unreadable | unreadable: its own `fopen` empties the file before MPI opens it |

On Gluster, a file that several clients open is left to MPI with a notice. In none of nine patterns were more reads stale than under MPI alone.
In six of them MPI alone read stale bytes too.

## The tests

The weaker checks in `path_model.c` are right: the old ones fail under both MPIs alone. Of the 16 runs of the rules for stored files that were dropped
for paths, 13 fail under MPI alone, and three could have stayed. The test of a full disk was dropped with nothing in its place, and the worst
finding is there. The tests of a kept stream and of a shared name server each stopped one step short of a bug. No bug was put back to see a test fail.
