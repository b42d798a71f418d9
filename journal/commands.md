# Commands that move a whole checkpoint

One process exported about 1 GB/s, so 4 TB took over an hour, and in a folder the checkpoint expired after 40 minutes. `sheaf export heat heat.nc` gave a file that `ncdump`
refused. There was no way to copy between stores, or to compare two runs without twice their size in scratch space.

## How ranks talk

A digest, a diff and a verification end with a reduction, and the library had none.

| option | why not, or why |
| --- | --- |
| save each rank's findings as a small checkpoint | writes in a store that is only being read, and leaves a file if the command is killed |
| gather each rank's bytes, and send all to everybody | the square of the ranks, several times a second for progress |
| **a poll whose ballots merge** | `should_stop`'s polls already go up the tree and down, with no record anywhere. Sums and minima do all that is needed: progress, digests, the first differing cell, a broadcast, and the first error |

Every tally can carry an error, so a rank that fails just returns, and cannot put the ranks out of step. Work runs in threads while the main one tallies, so no rank is ever late.

## How they read and save

A checkpoint is one call, and 4 TB fit in no memory. So a copy is one save whose `Source` reads as it is asked. Collective reads cannot feed that, since a save takes its bytes in its own order.
Each rank therefore reads through an `OpenCheckpoint`, under rank 0's hold. The other commands do the same, so that there is one way to read, and the export's job with its fallback to the hold has gone.
So have the import's mappings, its handler of SIGBUS, and its temporary copy of a file with many holes.

## The hold in a folder

| option | why not, or why |
| --- | --- |
| open files, as the mount has | they hold nothing for another machine on NFS, and cannot yield their room |
| hard links | a flat save takes a further link to its image for another program's |
| a note that makes expiry skip the checkpoint | the file then has more checkpoints than it keeps, and the search for room takes one below a gap for a checkpoint that its user has put back |
| **a note that makes expiry move it aside** | no rule of expiry changes, and it behaves as on servers. The save finds the note in a listing that it makes anyway |

One process that reads up to 16 MiB writes no note, so looking at small files still changes nothing in a folder.

## netCDF

The classic formats are a short header and dense cells. Writing them here lets every rank write its own share, with no MPI and no library. Reading them here is what finds a file that is cut short: the
library gives zeros. A test flips each bit of a header. It found that a lower count of variables dropped the last one in silence, so data beyond what the header lists is now refused.

An import is not netCDF by default, even for `*.nc`: the guides tell users of MPI-IO to import such files as bytes.

## The digest

BLAKE3 of an array's bytes could be checked with `b3sum`, and its tree can be shared among ranks. But it must hash every hole, and a file may have 2^60 bytes of those.
A sum of seeded XXH3 over blocks of 4 KiB, in which zeros add nothing, skips holes and merges in a tally.

A diff counts attributes, since a model's time is often one. `--ignore-attributes` is for runs that record their dates.

## Who shares a command

The first rule was that all tasks of a launch share it. A tester showed what that broke: a script that verifies in rank 0 alone waited for ten minutes, and so did a model under the MPI-IO layer
that called `system`. The next had a script's tasks call a roll for 10 s, and go on alone if that failed, and told a model from a script by its libraries. It worked,
but cost such a script 10 s, and rested on a guess. Now only what the launcher itself has started is shared. The price is that under `time`, or a script without `exec`, every task does all the work.

## The history

| option | why not, or why |
| --- | --- |
| a list in each `FILE.sheaf` | a first save that fails has no such directory, `sheaf rm` takes it, and a load would change it |
| a list for each file, in `.sheaf/` or the catalog | with dated names the lists grow for ever |
| **16 lists of 64 KiB, by a hash of the name** | bounded whatever the names are. The kind of call that has most loses its oldest, so reads do not push out saves |

The lists were first closed to other users, which would have failed a colleague's `cp -r` of the run. They are open now, and have a hash in the place of each name.

The rank that runs the root writes it, and not the coordinator, because only a rank learns of a lost run's outcome. The simulator's ranks do not record. A write within each call would have added a sync to every save,
so calls are gathered for 2 s. A failure waits 0.2 s for its record, since programs exit on one. Closes through MPI-IO are not recorded, and show only while their checkpoints are kept.

## Figures

One quiet machine of 32 cores, a folder in `/dev/shm`, the `quick` profile, and three runs of each version in turn. The checkpoint is `sheaf bench`'s Cirrus pattern, saved by 8 ranks on 4 nodes.
The netCDF file has one variable of doubles. These are medians in seconds, with the worst in brackets for 4 GB. Neither disks nor servers were timed.

| | 4 GB, at 09a346f2 | 4 GB, alone | 4 GB, 8 ranks | 1 MB, alone | 1 MB, 8 ranks |
| --- | ---: | ---: | ---: | ---: | ---: |
| a save and a restart | 1.12 (2.34) | | 0.90 (0.96) | | 0.03 |
| `copy` | | 1.28 (1.68) | 0.63 (0.64) | 0.05 | 0.09 |
| `digest` | | 0.49 (0.49) | 0.38 (0.39) | 0.02 | 0.05 |
| `diff` | | 0.87 (0.87) | 0.67 (0.83) | 0.02 | 0.06 |
| `verify` | 3.83 (3.95) | 0.53 (0.79) | | 0.01 | |
| `export` | 4.42 (4.80) | 2.36 (2.51) | 2.57 (2.60) | 0.02 | 0.06 |
| `export` as netCDF | | 2.39 (2.41) | | 0.02 | |
| `import` | 1.09 (3.41) | 1.12 (1.38) | | 0.03 | |
| `import` of netCDF | | 0.99 (1.05) | | 0.03 | |

A copy by the same ranks takes 0.7 times a restart and a save. That of 1 MB takes three times, since its figure includes starting the ranks and their join.
More ranks do not speed an export on one machine, presumably because the kernel lets one writer at a time into a file. A save of 1 MB takes 13 to 14 ms with the history, and without it.

The first version mapped a new buffer for every read: a digest of 1 GB had 261,000 page faults. Commands now keep their buffers, which `verify` had not done before either.

## What a tester found

- On NFS, ranks that had the draft open for reading too wrote whole pages back over each other's cells.
- A copy stored cells that no save had held as if they had been, so a later `_FillValue` was ignored in silence. It now carries the source's history of cells, and such a save is refused, as in a flat file.
- The copy of a provisional checkpoint passed for whole. It is refused.
