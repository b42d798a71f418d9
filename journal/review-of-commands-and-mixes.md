# A review of the commands, of the fixes of three losses, and of sealed bulk

A tester who wrote none of it tried to lose data with what came after 09a346f2. Each find was shown on unchanged programs.

## Wrong data, with no error

| find | how it was shown | what was done |
| --- | --- | --- |
| The ranks of a netCDF export overwrote each other on NFS | Linux 6.1, NFS 4.2, two mounts with separate caches, and two ranks: 647 bytes of a 450 kB restart were zeros. With one mount, none were | The shares meet within a page. Through a descriptor that can read, the client fetches that page and sends all of it back. Ranks now only write, as saves do. Three runs on those mounts then had no wrong byte |
| An import misplaced the cells of a netCDF-4 variable that is short along an unlimited axis other than its slowest | 31 of 62 cells. netCDF 4.9.0 and 4.10.0 pack what exists at the start of a slab, and fill too little of the rest. `ncdump` reads by rows, and `ncgen` pads, so neither shows it | A slab has one cell along each slower axis. Such a variable takes a call for each row, which was not timed |
| A rank read a provisional mix | by `openat`, the opens of `_FORTIFY_SOURCE`, `freopen` and `fopen`'s `a+`; from a flat file under `SHEAF_PATHS` or in `SHEAF_FROM`; and from the image that stands in for a missing file | All are refused. A file in `SHEAF_FROM` is checked only while the job's own store has no checkpoint of it |
| A save that writes its last field in two closes puts the next out of step | `333322` after a crash, stored and on an ordinary path | open, [see below](#a-third-case) |
| `copy --checkpoint` made a whole checkpoint of a provisional mix, and a copy holds the cells that no save had held | a restart from the copy read `221111`, and kept -9 under a later `_FillValue` of -5 | passed on to the commands' author |

Two commands that worked at 09a346f2 came to wait for ranks that never run them: one that a model starts under a preloaded layer, and one that a wrapper starts on one rank. Those were passed on too.
The refusal of a changed `_FillValue` blamed a flat file where one in `segments` had begun from `SHEAF_FROM`, and now names both.
In an HDF5 file that netCDF did not write, the library hides datasets whose types it lacks, so an import leaves them out in silence, as `ncdump` does.

## The two proofs

Both are in [provisional-closes](provisional-closes.md).

**A reader without MPI-IO: it stands.** It needs only that a program without the layer sees each close of a living job, and that nothing of Sheaf's survives a loss of power.

**A file that grows: it proves less than the README said.** No rule can tell the two histories apart. But to refuse both is a design, and is never wrong. So the wrong restart is the price of a steady model's
restart without a person, and is not forced. The case is also wider than it was worded: a first save in one open, followed by one that gains a field and writes it first, gave `2233`.

### A third case

The closes 0, 1, 2, 2, 0, 1 are two whole saves in different orders. They are also one save that writes field 2 twice, and the start of the next. The rule takes them for the former, and a test demands that.

A rule that suits every model whose saves are alike: a rewriting is whole only if the same close completes it as completed the one before. Otherwise the file is in doubt, as after growth.
A model whose order changes from save to save would then need `sheaf accept` after a kill, which row 250 spares it today. So it was not built.

## What held

- 416 runs of `export`, `copy`, `verify` and `digest`, alone and on three ranks, beside a job that saved, went back and used numbers again. They had mapped arrays with fills, in `flat`, and compressed in
  `segments` and on servers. About half were paused for 3 s, and a quarter had a process killed. Every export and copy that appeared was whole, and none hung. The digests' values were not compared.
- Five formats of netCDF with records, scalars, texts and fills, and five of FV3's restarts in Fortran's order, went in and came out alike.
- Under Slurm, ranks shared each command, and a batch script or `salloc` ran it alone. A copy onto its own store, under a number that is taken, or over a user's file was refused.

## Sealed bulk

It was only read, and nothing was found. Each connection makes one sealer, whose counter rises before a byte is sent. So a send that is dropped half way can repeat no nonce, and the link ends with it anyway.
Bulk is opened in a buffer that nobody sees before the last tag. A skip passes as many numbers as the sender has used, the checksum's included, and the key follows from the number alone.

## Older tests that ask for less

| test | how |
| --- | --- |
| `other_programs_read_a_provisional_mix` | It demands the mix for a reader without the layer, where it demanded the last whole save. So the README's known issue has no failing test |
| `more_pieces_than_can_be_listed_still_add_up_to_a_whole_save` | A second save in another order is no longer asked to be whole |
| `flat_file_keeps_an_earlier_fill_value` | A refusal passes too |
| the simulator's `LEADER_DIES_BEFORE_REFUSING` | Any seed may meet it, where only one could |

All four are in [changed-tests](changed-tests.md). No load or limit has shrunk.
