# A review of pins, resuming, fill values, maps and Fortran's copies

The tester was a language model that wrote none of this code. It had half an hour on one busy machine, and judged outcomes and not times.

## Found

| what happened | now |
| --- | --- |
| A model calls `MPI_File_delete` before each save. Pinned checkpoints outlive that. But if the disk had no room for the save, or the newest description was damaged, the whole file was removed with them, and the job reported no error | fixed: the write or the delete fails instead ([test](../testing/regressions/stored/delete_before_a_save_takes_pinned_checkpoints.py)) |
| In Python, two blocks with maps shared one view with gaps. After a load, one's padding overwrote the other's cells with their old values | fixed (`test_python.py`) |
| A flat image holds fill values as bytes. After `_FillValue` changed, cells that no save had held kept the earlier one, though not in `segments` or on servers. All three keep it if a later save gives none | open ([test](../testing/regressions/folder/flat_file_keeps_an_earlier_fill_value.py)). The image would have to record which bytes were painted |

For a file with pins, removing only its other checkpoints would save more often. That needs a way to remove the newest and keep the file hidden, so the refusal was chosen.

Two refusals mislead, and lose nothing. `pin` and `go_back` say `NOT_COMMITTED` of a checkpoint in `SHEAF_FROM` that `checkpoints` lists.
`go_back` past a flat image that was overwritten in place advises importing that damaged file.

## Tried, with nothing found

- **Arrays against a model in numpy,** on servers, `segments` and `flat`: 71 random files each, with 12 types, both orders, views, lists of blocks, and maps with ghosts, padding and empty ranks.
  They had 5 to 100 saves, some compressed or in the background, and were loaded by other blocks and maps on up to 20 nodes. `export`, the mount, xarray, `sheaf.open` and `verify` agreed.
- **Fill values** through MPI-IO's reads, updates, truncations and 80 layers of writes; through export and import, and `SHEAF_FROM`; and after the loss of a server, of the catalog, and of another server.
- **Resuming** in both formats, in 16 cases of damage, pins and going back, most with a partial save afterwards. On servers, with one kind of damage.
- **Archives** by `cp -r`, `cp -a`, `cp -al`, `tar` and `mv`, of this build's checkpoints and of 5ba9d2ef's; `SHEAF_KEEP_EVERY`, `unpin` and `rm --checkpoint`.
- **Fortran** under gfortran and flang, with work arrays, lent arrays, maps, logicals and texts in one call. The example of 5ba9d2ef compiles, carries on from that build's checkpoint, and ends with the same bytes.

Not tried: kills during these calls, `should_stop` with a deadline, DLPack, and the delete of a pinned file on servers that lack room.
