# Reading afterwards: the mount, attributes and xarray

A checkpoint could be read only by a Sheaf program, or after `sheaf export`. People use `ncdump`, `h5dump` and xarray, and an
array with no units or dimension names is of little use in those. The aim for the mount was half of the export's speed. The raw
figures are in [results/mount.txt](results/mount.txt).

## How the mount reads

| option | |
| --- | --- |
| a job of one rank, as the export has | each read is a call, with two writes to the catalog: 13 ms for one cell, as measured through xarray. A job makes one call at a time, and holds nothing between calls. Not built |
| `Image::read` in the mount, for each request of the kernel | built: 0.37 of the export's speed, and 0.22 on a checkpoint gathered from 32 nodes, where 128 KiB is 32 requests to servers |
| **the same, in blocks of 8 MiB, four ahead** | chosen: 1.9 and 1.7 on the same two |

The kernel's own read-ahead stops at 128 KiB unless root raises it. Direct I/O would allow larger requests, but gives up the page cache,
on which HDF5's small reads rely.

Blocks are fetched by demand, and not by following each handle's position: a block that has had 512 KiB or eight reads is fetched, and at
twice that the next four are. That also suits netCDF's strided records, several threads on one handle, and requests that arrive out of order. A block
in use is never evicted for another. A reader that finds no room reads just its own bytes, so many readers get slower, and neither evict each other's
blocks nor take more memory. A block that fails is read again in the kernel's pieces, so damage costs 64 KiB and not 8 MiB.

`fuser` is the FUSE crate. It needs no libfuse to build, and has an asynchronous interface, so a request that waits holds no thread.

## Speed

`bench/scripts/mount.py` runs the export and the mount in turn, three times each, from a cold cache into memory, and compares the copies. These are the mount's speed over the
export's, by medians, for 1 GB. That was a release build on an idle virtual machine of 32 cores, where `cp` ran at about 1.1 GB/s.

| | cluster | `segments` | `flat` |
| --- | --- | --- | --- |
| `cp`, Cirrus-9, exchanged | 1.20 | 1.12 | 1.18 |
| `cp`, Cirrus-9, gathered on 8 nodes | 1.30 | 1.22 | |
| `cp`, records of 4,100 bytes, gathered on 32 nodes | 1.48 | 1.34 | |
| `cp`, 40% of the file in holes of about 8 KB | 0.76 | 0.77 | 0.69 |
| `ncdump` of 32 MB of CDF-5, against an export and then `ncdump` | 1.11 | 1.01 | |
| `nccopy` of CDF-5, likewise | 1.24 | 1.26 | |
| `h5dump -b`, likewise | 1.07 | 1.13 | |

Small holes are the worst case: the export skips them, and `cp` reads and writes their zeros. A debug build on a machine at a load of 45 to 75 gave 0.68 to 1.90,
and the table of options above is from that. The mount's peak resident size was 205 MB.

## One inode for each checkpoint

The page cache belongs to an inode. Keeping one inode for a name would mean invalidating it while it is open, which mixes checkpoints. So a new
checkpoint is a new inode, found by the attempt that saved it, and names are looked up afresh each time. The kernel then sees a rename.

The first handle of an inode opens an attempt to read, as `sheaf verify` does, and keeps its lease. Reclaiming already spares what
open attempts hold, so nothing changed on the servers. Python's file object holds nothing, on purpose, but `cp` cannot be told `Expired`.

**A wrong guess: that a checkpoint would not expire between a lookup and its open.** The kernel retries `ESTALE` once, which seemed enough. With one
checkpoint kept and a save every 20 ms, 37 of 320 opens failed on a cluster. The first cure had lookups of that file take the hold themselves for
the next 10 s. That passed on a local disk, and failed 5 runs of 10 on CephFS, where a lookup that competes with a busy job can take long. Now the thread that
lost the race is remembered until its next open, and 12 runs of 12 pass there.

**Another: that readers could not harm a job.** In a folder a lookup is a write to the catalog, because a read may be stale, and a writer that loses a race backs off.
Three readers in a loop took the worst save from 0.55 s to 2.65 s. The mount now uses the catalog for a quarter of the time, after a short burst, and
the worst save was 0.1 to 0.2 s. The price is 13 ms for each `stat` in a long series, against 3 ms, and a reader gets only one or two opens a second beside a job that
saves without a pause. Lookups that only read would be faster, but a program could then open an older checkpoint than a rank had seen saved.

## Dimension names and attributes

They are part of the list of arrays ([arrays.md](arrays.md)), so the tree compares them and they commit with the checkpoint. They are kept apart from each
`Array`, because a load compares that, and so does inheritance: a model whose time changes must still inherit its cells.

They are two new optional fields, and no version was raised. An older reader that skipped a `scale_factor` would be wrong, but there is none: 0.3 is the first
version that has these records.

`sheaf_array` may not grow, so C has a second argument list that points at values. Setters on the job were the other option. They would carry
attributes silently from one file's save to another's, and a bad argument would have to be remembered until the next collective call.

Numbers are stored with 64 bits. That was a trap: a `_FillValue` of 1e20 then matches no `float32` cell, and xarray showed it as data. The backend rounds it to the array's type.

## xarray

Arrays carry only the pinned checkpoint and the store's path, and borrow a job from a small pool for each read. So they pickle, and dask's workers need no
`close`. A selection becomes pieces by a cost of bytes plus 512 for each piece, so a level is one piece, and a column is one for each cell. Of 512 MB,
the whole took 0.4 s, a level 36 ms, and 64,000 scattered cells 0.45 s.

**xarray names a dask array after the arguments of `open_dataset`.** Two datasets that were opened alike, before and after a save, had the same keys, and
their difference came out as zero, with no error. For a netCDF file the modification time prevents that. A backend cannot add to that name, so its variables are of
a subclass whose `chunk` adds the checkpoint. A test fails if a later xarray stops calling that.
