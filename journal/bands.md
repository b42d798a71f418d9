# Bands that are cut, and indexes that do not fit

A gathered band has a segment from each of up to 1,024 nodes. Two things had been built as if it had one. The figures are
from one 32-core machine that played all the nodes, with ten servers in memory. Other work kept it at a load of 160 to 400,
so compare times only within a row. They are in [results/bands.txt](results/bands.txt).

## A small save multiplied the manifest by the nodes

A layer was a list of slices, each a range and a segment. Compacting 8 MiB in the middle of a band cut every node's slice in
two, and both halves were stored and sent with the whole segment.

512 nodes saved 4.5 GiB in interleaved pieces of 32 KiB. Then 16 nodes saved 3 MiB at random places, again and again.

| | before | now |
| --- | --- | --- |
| a read of the first 8 bytes and the last MiB | fails after 14 saves: a frame of 8.4 MB | right, all through 1,000 saves |
| the root's node, at most (388 MB allowed) | 773 MB after 160 saves | 86 MB after 160, and 97 after 1,000 |
| a server, at most (512 MB allowed) | 714 MB after 160 saves | 97 MB after 1,000 |
| the manifest | 7.2 MB after 20 saves, in `planner/history.rs` | 253 KB after 1,000 saves |

After the 1,000 saves every byte was read back and was right.

| option | |
| --- | --- |
| Share segments only in the stored form, by number | Only reasoned about. Each fragment still has a number for each node, and a slice for each in memory |
| Never cut a band, and compact all of it or none | Only reasoned about. A save of 3 MiB would some day copy a whole band: here the whole image |
| **A band is its segments, and the ranges in which they still count** | Chosen. A cut changes only the ranges, and all cuts share one list in memory (`core/band.rs`) |

A segment that lies outside all of a band's ranges is left out whenever the band is stored or sent. So it is reclaimed as before.

**Messages.** Listing segments once does not bound a task. A node whose pieces are small has many segments in a band, and the
planner joined the cells of a read across all that lay between them. With 6,144 nodes and eight segments each, a task took 60 MB
before any update. Now a read's cells are not joined across one that is empty, and a save's tasks carry no parts. A task is
divided wherever 2,048 segments or ranges have started in it (`plan::divide`), which keeps it to about 4 MB.

A restart on the same grid sends each node all the updates in its band, which is changes times nodes again. Beyond 131,072
ranges in all, such a restart goes by ranges of the file, as one on another grid does.

## Each task held every node's index

256 nodes each saved 60,000 pieces of 8 bytes and a block of 16 MiB. One node then read the first 80 MiB, with several tasks
that each held 256 indexes of 180 KB.

| option | |
| --- | --- |
| Charge a task's indexes to a budget | Only reasoned about. One task can need more than the whole limit: 1,024 indexes of 800 KB |
| Keep the whole indexes that were used last | Only reasoned about. Each window visits every node in turn, so none would ever be found again |
| **Keep a stretch of each index, and read it again for the next** | Chosen. A task has 4 MiB for stretches, and 2 for indexes that it is reading (`store/image/indexes.rs`) |

`sheaf mount`, and whatever else reads an image by itself, does the same within 64 MiB for each image.

| the median of three runs | before | now |
| --- | ---: | ---: |
| that read: the node's peak, with its buffer of 84 MB | 338 MB | 192 MB |
| that read: seconds | 1.0 and 0.8, in two series | 2.1 and 4.9 |
| same grid, 64 nodes, 32 KiB pieces: processor seconds | 12.9 | 12.1 |
| same grid, 512 nodes, 8 KiB | 32.7 | 35.2 |
| from 64 nodes to 16, 512 bytes | 15.5 | 15.4 |
| from 512 nodes to 16, 8 KiB | 19.4 | 18.7 |

So the price is paid where one window needs nearly all of a task's share, which takes pieces of a few bytes. Each window
then reads every index again.

**A wrong guess.** At first an index was judged by its whole size, and kept from the first byte that a window needed. The
last two rows then took a third and a fifth more time. Windows are read side by side, and we think that a later one often came
first. Now an index is first cut to the task's range, and kept from the start of that if it fits.

## On paper: 6,250 nodes and 49 TB

At most 1,024 nodes may share a band, or the save is exchanged. So take 16,384 cells of 3 GB, in 16 bands. With pieces of 8 KB a
segment has about 200 MB, so there are 245,000 segments, of 520 bytes each as measured above.

| | before | now |
| --- | --- | --- |
| the first manifest | 127 MB | the same |
| each hole that a save cuts | 1,024 segments: 530 KB | one range: under 20 bytes |
| 1,000 saves, each with two holes and three segments | 1 GB more | 1.6 MB more |
| the largest task | no bound | 3,100 segments without parts: 1 MB, or 4 if their indexes are inline |
| a task's indexes | 1,024 of 128 KB, less the entries outside its range | 6 MiB |

## What still grows

- **A root names every attempt that its manifest uses**: 592 after the 1,000 saves. That grows with saves and not with nodes.
  A file's record may have 2 MiB, so some tens of thousands of small saves that all still show would get `SHEAF_NO_SPACE`, until a full save.
- **Planning a partial save** looks at each member of a band for each range that it might compact. That is 512 times 512 above.
  A job of 6,250 nodes has 200,000 such ranges, and 15,000 members in a band, which would take tens of seconds. We did not measure it.
- A server's maintenance and a job's root each read a whole manifest, whose first size depends on the pieces.

The simulator has too few nodes to have found either bug. Its stripes are so small that it now divides tasks: with one part of each
divided task left out, 1 seed in 1,000 fails. It did not notice a stretch that was cut too short, so `store/image/tests.rs` covers that.
