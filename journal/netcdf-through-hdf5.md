# netCDF describes a file, and HDF5 gives its cells

## The problem

Testers found five faults in imports of netCDF-4, and each came of trusting the library. It wrote past the buffer for a name. It passed over datasets.
It read a dimension in place of a variable, left unwritten cells as the buffer had them, and kept a whole variable in its cache.

| option | why not |
| --- | --- |
| never set the cache of a variable that has a dimension's name | the library opens such a variable again by itself if its chunks are large |
| refuse files that netCDF did not write | most files from h5py are sound, and were imported rightly |
| read everything through HDF5 | dimensions and hidden attributes follow netCDF's own rules, which would have to be written again |
| **netCDF describes, HDF5 lists and reads, and the two must agree** | chosen. HDF5 is loaded already, as that library's dependency |

That also ends the slabs by which short variables were kept from being misplaced. 152 files that netCDF's own tests have or make give the same digest, or are refused,
with the old import and with the new one, on netCDF 4.9.0 and 4.10.

## Chunks that span many levels

A checkpoint takes cells in order, so it comes back to a chunk of whole columns once for each level.

The first design kept two windows of 128 MiB, and so should have unpacked a variable of 640 MB five times. After two minutes it had done half.
The wrong guess was that a save reads in order. A trace showed eight runs at once, 160 MB apart, with any setting of `SHEAF_DOMAINS`.
No cache within the guide's 256 MiB can serve those, and HDF5's own with a lower preemption would fare no better.

So each band of chunks is unpacked once, and a large one waits in a temporary file until all of it has been taken. A rank unpacks only the levels of its own share.

These are single runs on a busy machine, of 640 MB of doubles into a folder in memory. Seconds are those of the processors.

| chunks | 0.3.0 | now |
| --- | --- | --- |
| compressed, of whole columns | 4.1 s, 860 MB | 4.4 s, 265 MB |
| compressed, within a level | 4.0 s, 240 MB | 3.3 s, 319 MB |
| none | 1.1 s, 220 MB | 1.0 s, 280 MB |
