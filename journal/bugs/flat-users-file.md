# Sheaf destroyed a user's own `DIR/FILE`

**Showed.** In five ways. The file was put there after a job had died in mid-commit. It was an expired image, kept by a hard link and moved back. It took the
name during `sheaf import`. It had been edited in place. Or a stranger planted a dead job's turn in a sticky folder. A directory that took the name made a save hang.

**Found by.** The outside review.

**Cause.** Ownership was asked at some time before a rename, or not at all, and a link or an old claim counted for ever.

**Fix.** One rule: the file is Sheaf's while it has the very bytes that a checkpoint committed. One module, `displace`, makes every change to the name,
and asks straight before. A mark or a link is only a short cut, which holds while the file's time and length are unchanged. Otherwise the checkpoint's checksums decide, so `touch` is no edit.
That is sound because [Sheaf never writes to a committed image](flat-late-write.md). An image's claim on the file that it replaces is withdrawn once it has replaced it.
An import adopts one version of one file, which may be a symbolic link. In a sticky folder, a directory is believed only if its owner could replace the file himself.

**Test.** `--scenario flat-user`, in which a person edits, moves, links and replaces the file at any step; `testing/e2e/flat_name.rs`; and the scripts `flat_dead_commit_destroys_users_file`,
`flat_expired_image_moved_back_is_destroyed`, `import_destroys_a_file_that_it_did_not_read`, `flat_file_edited_in_place_is_destroyed`, `flat_edit_in_the_second_of_its_save_is_destroyed`, `planted_turn_replaces_owners_file`,
`linked_file_is_never_adopted` and `flat_save_hangs_on_a_nested_name`.

**Cost.** About twenty more calls on names and attributes in a flat save (an estimate). After `touch`, one save reads the file. An image that is cut short looks edited, and must be deleted or adopted.
Where times are whole seconds, as on Lustre, a flat save waits a second, so that any later edit has another time.
The mark has one more fact, and older marks are still read, without their claim.

**Between the look and the rename** a file could [still be destroyed](flat-file-in-the-last-moment.md).

**Attacked.** Three more ways were found and fixed: [an image moved back after going back](flat-image-back-after-going-back.md), [`cp -p` without marks](flat-older-file-copied-over.md)
and [a turn named after a real save](flat-turn-named-after-a-save.md). Seventeen folders that the version before had left all took two saves without `SHEAF_CONFLICT`:
with and without marks, touched, copied, gone back, imported, written late, and killed around the rename. An edit that puts the file's time back exactly cannot be told from rot, and is replaced.
