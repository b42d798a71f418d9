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

## Repeated after the fixes

A second reviewer, who had not written the code either, ran the same cases and load, and read the fixes. The build was a debug one, kept to 8 cores
of a machine whose load was 75 to 240. The runs on Gluster were not repeated. This is what was found, before any further fix.

Of the 23 findings, 8 were fixed, and 4 had become a failed close or a notice. In 3 the case was fixed and a twin was not. Six were fixed in part, and 2 stood:
a static PnetCDF cannot open what only Sheaf can see, and two of PnetCDF's tests are slow.

| what happened | why |
| --- | --- |
| A failed job's draft filled the disk. The next job was left to MPI, emptied the good file, and had no room. OMPIO's close succeeded | only a commit removes an unsynced draft |
| Ranks opened a file separately. One's write found no room, and another's close replaced the good file with the short draft | a failure reached the job's record only at that handle's own close |
| With a shared name server, a dead job's bytes were still committed, if one of its ranks had been slow to start | that rank had not yet left its mark |
| A short write that ROMIO went on to complete failed the close. The fix had brought this in | every short write counted as a failure |
| A job that was paused in OMPIO's open hung if other jobs committed twice | its draft was spared only once |
| With `MPI_THREAD_MULTIPLE`, MPICH still aborted at 1,024 files | files then share no communicator |
| A rank without the setting that spelled the path differently changed the old file in place. The closes failed | open files were matched by the path as given |

Smaller things that stood: a renamed folder or a repeated write fails the close, a group member's crash changes the file's owner, a new file can miss
its folder's group, and `ncmpi_open` of a missing file names no leftover.
With a static PnetCDF, a crash in independent mode now leaves a half-written stored file, as it did on a path. Promise 12 allows that.

### Jobs on one file, with faults

The workload, the faults and each round's limits were the same. With fewer cores it took two runs to cover the first review's seeds, and the second went on past them.

| | |
| --- | --- |
| rounds, jobs | 624, 2,496 |
| kills, pauses | 373, 390 |
| calls that failed, were stale, acted and failed, were sent twice | 185, 181, 189, 187 |
| removals of empty directories | 179 |
| jobs whose closes all succeeded | 1,350 |
| rounds in which a job left the file to MPI | 18, against 69 of 533 |
| lost closes, dead jobs' bytes, hangs | none, against 5, 1 and 2 |

In 27 rounds only some ranks' updates were in the file, all of jobs whose ranks opened it separately. The check marked two more. In one, a job had been left
to MPI with a notice, and its bytes were in the file although its close failed. In the other, OMPIO reported success for a write that was refused, so the
check looked for bytes that no synced draft ever had. That close failed, as it should.

### Others' programs

| | pass alone | with the layer, in the usual time | given longer |
| --- | --- | --- | --- |
| MPICH | 214 | 207 | 7 |
| Open MPI, OMPIO | 230 | 225 | 5 |
| Open MPI, ROMIO | 217 | 212 | 5 |

None failed. The files were in memory this time. The two slow tests of PnetCDF were run apart from the start. Eleven other runs of its tests ran out of time
while all three suites and the load shared the 8 cores, and passed apart with a limit of 400 s. So did one of the cases under Open MPI, within its usual limit.
The killed applications left what they had left before.

### The tests

The second commit in the test of kills is within promise 13, and the folder must still end empty. OMPIO's preallocation is rightly left out: without the layer it
corrupted the next broadcast at the first try. `SHEAF_LOG=warn` hides only the summary, and `trap.c` traps more than it did, though still no short write.
One change went too far. On CephFS the random calls checked the size on one rank only at every step, though the reason given holds only after a resize.
That Open MPI fails that test there by itself was not checked, and no bug was put back to see a test fail.

### Since then

The first, second and fourth rows of the table are fixed, and the size check is narrowed as asked. The others stand. Only the shared name server gives a wrong
answer with no error, and the README lists it.
