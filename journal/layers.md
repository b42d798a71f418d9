# Updates: layers, and when to fold them

A save may declare only some bytes, and inherits the rest. The aim: rewriting a scattered 2% takes at
most 25% of a full save, and after 100 such updates a restart is at most 1.5 times slower and space is
bounded. Figures are for 2 GiB of Cirrus-9 on a quiet 32-core machine with one disk, where a full save
takes 1.2 to 1.6 s. They are in [results/layers.txt](results/layers.txt).

```sh
sheaf bench --bytes 2GiB --update 2 --saves 101
```

## Filling against layers

*Filling* reads what a touched cell lacks and writes it whole, so an image always has one layer.
*Layers* store only what was declared, and leave the rest to readers and to later saves. Both are in
`b53a678`, where `SHEAF_TRIAL_FILL=1` chooses filling.

| 2% of the file | layers: median, worst | restart | filling: median, worst | restart |
| --- | --- | ---: | --- | ---: |
| scattered all over | 0.24, 1.37 s | 1.18 s | 1.83, 2.06 s | 1.13 s |
| scattered over a tenth | 0.19, 0.52 s | 1.03 s | 0.27, 0.87 s | 0.88 s |
| one solid stretch | 0.09, 0.44 s | 1.07 s | 0.09, 0.30 s | 0.95 s |

Layers won, and filling was removed in `f6655f8`. A scattered update touches every group, so filling
costs more than a full save: 107 bytes on the wire for each one declared, against 8. Filling only the
touched groups of a cell, which we did not build, would change nothing in the first row and only the
edges in the others. Filling does keep restarts up to 15% faster. It lives on where it is cheap: a cell
of which a third is declared is filled.

## What was wrong in v0.1.0

Its median update took 49% of a full save and its worst 119%, and the restart became 1.7 times slower.
It folded whole cells, and took everything beyond a cell's largest *layer* to be stale. Its test passed,
because the test's cells never moved. Real cells are cut anew for each save. Reading the policy with
that in mind showed three ways to fold without limit, which we did not measure apart:

- Two neighbours that were folded by different saves lie in different layers. A cell that held both
  looked half stale, and had to be folded at once, although it was fresh.
- A cut through a segment left part of it pinning the whole, which also had to be folded at once.
- A cell was up to 32 MB, which in a small image is an aggregator's whole share of a full save.

## What it does now

- **Staleness is measured against the backbone**: the densest slice at each place, in whichever layer.
  A slice also answers for the dead part of its segment, so one number covers reading and space.
- **Folding goes by plots** of the backbone, about a group each, and not by cells. Each is a task of its
  own, so a save's folds spread over the aggregators. The test's cells now move with every save.
- **A save reads three old bytes for each that it declares**, in the stalest plots. Nothing is urgent
  enough to exceed that by more than one plot. A plot's turn then comes at 50% stale, and the image
  settles at 25%, whatever the size of the updates. An effort of four cost 13% more time for 8% less
  space, and its one restart was no faster.
- **Thin layers are merged** when that is about as cheap as the save itself, or at a depth of 12 to 16.
- **Neighbouring cells share one thin segment.** With one each, an update synced 886 files, where a
  full save syncs about 1,500. Now it is 292.

| | median | 90th percentile | worst | restart after 100 | stored |
| --- | ---: | ---: | ---: | ---: | ---: |
| v0.1.0 | 0.70 s | 1.23 s | 1.71 s | 1.68x | 3.8 GB |
| plots | 0.32 s | 0.63 s | 1.93 s | 1.79x | 3.3 GB |
| shared segments, and [leaner reads](restart.md) | 0.24 s | 0.51 s | 1.37 s | 1.33x | 3.4 GB |

One checkpoint with its parity is 2.42 GB, and two are kept.

## The worst update

The median is 18% of a full save, but one update in seven misses the 25%, most of them at 35 to 50%.
The slow ones do no more folding than the rest. They come about every three seconds, at 256 MB too, which
is how often the keeper frees space, and this disk stalls while it discards. So since `53f7521` the
servers take turns at deleting. Timed in turn at 4633a89, with the turns taken out and with them:

| | full save, s | median | worst | over 25%, of 100 | restart after 100 |
| --- | --- | --- | --- | --- | --- |
| all at once | 1.24, 1.54, 1.50 | 16%, 14%, 15% | 39%, 32%, 79% | 11, 12, 13 | 1.72x, 1.54x, 1.34x |
| in turns | 1.53, 1.39, 1.38 | 15%, 16%, 20% | 28%, 33%, 39% | 2, 5, 22 | 1.19x, 1.28x, 2.20x |

The turns cut the worst, and stay. In the last run the machine was kept waiting for its processors. So the median
meets the 25% and the worst does not, and the restart is within 1.5 times in only three runs of these six.

## Once more, for 0.2

Three runs at `e5af9d7`, on a machine whose processors waited for its host's for 3 to 11 s in each.

| full save, s | median | worst | over 25%, of 100 | restart after 100 | stored |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0.99 | 22% | 43% | 24 | 1.55x | 3.56 GB |
| 1.57 | 16% | 36% | 6 | 1.25x | 3.56 GB |
| 1.42 | 16% | 41% | 10 | 1.57x | 3.56 GB |

**The median meets the 25%, the worst misses it, and the restart misses its 1.5 times in two runs of three.**
The median update took 0.22 to 0.24 s in all of them, so the first row's shares are larger because its full save
was faster.

## Other updates

At `b53a678`, as shares of that run's full save.

| update | how many | median | worst | restart |
| --- | ---: | ---: | ---: | ---: |
| 0.01% | 40 | 2% | 6% | 0.98x |
| 2% of 256 MB | 100 | 21% | 70% | 1.25x |
| 10% | 12 | 60% | 96% | 1.07x |
| 60%, with other holes each time | 5 | 139% | 211% | 0.93x |

So an update costs six to nine times its share, until it costs more than a full save. An application
that has all its bytes at hand and changes more than about 15% of them should declare them all.
Rewriting the *same* holey layout reads only the old indexes, and costs what the first save did.
