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
