# A server never syncs a folder that was moved or restored

**Showed.** Two of six servers were moved with `cp -a`, and a partial save succeeded. After a power cut the moved objects had 0 bytes. That save was
`CORRUPT`, and so was a pinned checkpoint of another file.

**Found by.** A tester, which was a language model.

**Cause.** A new boot took the name `X.sealed` for proof that X had been synced. That holds only on the disk on which X was sealed.

**Fix.** A server syncs every file in its folder before it serves. [The way](../syncing-a-found-folder.md) depends on their number.

**Test.** `servers/save_after_a_move_inherits_files_that_nobody_has_synced`, and `a_folder_that_was_copied_without_a_sync_outlives_a_loss_of_power` in `crates/server`.

**Cost.** A start takes up to 256 more syncs, 32 at a time, or one `syncfs`. That was 10 ms for a small folder.

**The simulator** missed it, since its old disks were copies of what had been synced. The scenario `moved-folders` catches the bug in 17 of 20 seeds when it is put back as `TrustsFoundFiles`.
