# After a fault, a flat save of short rows needs room twice

**Showed.** A flat save declared 256 bytes of every 4,096 in 64 MiB, and one write failed once. The folder had 32 MiB to spare, where docs/folder.md asks for 1 and a few more.
The save got `SHEAF_NO_SPACE`. So did one of 256 MiB with 64 to spare. By reading, the excess is 80 MiB for these rows however large the file is, so this matters only under a tight quota.

**Found by.** A tester of collective saves and restarts, by reading.

**Cause.** `move_image` in `store/src/folder/image.rs` moves at least four windows at a time, and spares a fifth. A window has 1 MiB of declared bytes, but the file system
allocates whole blocks, so here each takes 16 MiB.

**Fix.** `boundaries` in `store/src/folder/image_move.rs` measures a part by the room that it takes: its bytes, and up to a block of each gap. It spares only what one checksum can cover.

**Test.** `folder/flat_save_of_short_rows_needs_room_twice`.
