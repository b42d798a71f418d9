# Fixes that are written, and not applied

Time ran out before these could pass CI. Their commits are in the history, joined by a merge that takes none of their changes, so `git cherry-pick` applies one.
Each has its tests and its journal entry. Their bugs are still open, and among the README's known issues.

| bug | commits | what a tester made of it |
| --- | --- | --- |
| Rot that MPI-IO has met counts towards `keep` | 4bf1a1be | held |
| `ncmpi_abort` beside another writer | 799b4b45 | held |
| HDF5 behind a profiler | 8b5d1263 | held, unless the profiler has no tables for unwinding |
| A static PnetCDF behind a profiler | 49fdda77 | **makes a new bug**: behind a profiler that reads and frees a file's hints, a kill in `ncmpi_close` commits half a save |
| Restored servers forget their doubt | 1fcd5d4c | **makes new bugs**: it needs a new protocol number, and its wait outlasts `recover --without`. A first attempt set objects aside after outages in turns |
| `MPI_Abort`, a late exit handler, a refused `H5Fcreate`, `nc_abort` | 0001424e, 3cc953e4, b5f1d633, b3387edb | not attacked. A thread-local destructor and a stripped static HDF5 remain |
| A change of rights is undone; crowded attributes | bbb7fde8, 9a2c88c4, a48bd7b7; 716ba870 | not attacked. Two cases remain |
| A copy back without locks; a cut-off rank's failed close; a name in a closed directory | dfd6386c; b5d746e0; c221640b | not attacked. Each mends a part |

Two attempts failed. Both prototypes for a reader that is left on a failed save lost bytes (482b0c83). And keeping the objects of only some restored servers also kept them
after losses that parity covers (1fcd5d4c).

## Seen, and without a test here

- Outages in turns, and then three servers added to six, can make servers set their objects aside with no disk lost. That costs space until `aside.*` is removed.
- The twins of the change of rights in flat saves and in export have their scripts only in 9a2c88c4 and a48bd7b7. So have the cases that remain in the table, in its commits.
- In one run of CI at a load of over 200, `test_several_handles_on_one_file` on CephFS ran out of its 300 s, and a job in `paths/dead_worker_leaves_later_saves_unprotected` did not end in time.
  Both were probably starved, but that was not proved.
