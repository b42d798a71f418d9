# Restarts

The aim: a restart is at least as fast as the save, and at most 1.5 times slower with a server gone.

`sheaf bench --fault kill-server` cannot show the second half. The save that it strikes writes the
lost stripes elsewhere, so the restart after it rebuilds nothing. `bench/scripts/restart.py` kills a server
and removes its disk *after* the commit, and restarts before any repair begins.

Seconds, twice each, for 2 GiB (128 MiB of tiny pieces) and 32 ranks on a quiet 32-core machine, at
`b53a678`. The lines are in [results/restart.txt](results/restart.txt).

| pattern | save | restart | restart / save | server gone | gone / whole |
| --- | --- | --- | ---: | --- | ---: |
| cirrus | 1.39, 1.40 | 0.89, 0.82 | 0.61 | 0.81, 0.85 | 0.97 |
| records | 1.39, 1.37 | 0.96, 0.80 | 0.64 | 0.80, 0.86 | 0.94 |
| skewed | 1.40, 1.34 | 1.00, 0.87 | 0.68 | 0.94, 0.96 | 1.02 |
| holes | 1.57, 1.53 | 1.14, 1.09 | 0.72 | 1.23, 1.31 | 1.14 |
| mixed | 1.60, 1.54 | 1.28, 1.26 | 0.81 | 1.42, 1.48 | 1.14 |
| tiny | 0.43, 0.43 | 0.36, 0.36 | 0.84 | 0.36, 0.36 | 1.00 |
| tiny8 | 0.43, 0.40 | 0.35, 0.34 | 0.83 | 0.34, 0.37 | 1.03 |

These are first calls, which describe their layout. With holes the restart reads them too, and so
delivers 3.6 GB for the 2.1 that were saved.

A window that is a whole group needs only the parity in place of the lost stripe, so a dense file
loses nothing. Where there are holes a window takes part of a group, and a rebuild fetches stripes
that the next window will fetch again. That is the 14%, and we left it.

## What changed

In an aggregator's profile of a Cirrus-9 restart, copying was 26%, the sockets' copies 23%, checksums
10% and clearing the window 8%.

- **Clearing.** A window is now cleared only where painting passes it by, which in a dense file is
  nowhere.
- **Room for rebuilding.** Every read used to reserve twelve bands, in case it had to rebuild one. For
  a whole group that is half as much again, but a thin layer's 160 KB took 3 MB of the aggregator's
  52. Now a read reserves what it fetches, and a rebuild draws on a budget of its own.
- **Indexes.** Those of all layers are fetched at once, not one round trip after another.

On an image of one layer the first two are worth little, since the disk is the limit: Cirrus-9 went
from 0.94 s to 0.86, which is about the spread, `holes` did not move, and `mixed` was 4% faster
whole and 7% slower with a server gone. The last two are for [layered images](layers.md).

The copy from stripes into the window remains. Parcels could be gathered straight from the stripes,
but only for a window that lies in one layer, so that would be a second path beside the first.
