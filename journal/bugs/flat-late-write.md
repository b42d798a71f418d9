# A replaced writer wrote into a committed flat image

**Showed.** A writer that had hung overwrote 8 MB of an image that its user had moved away and edited. Such a write also changed the file's time, so Sheaf refused a large image of its own, and had to overlook real edits.

**Found by.** The outside review.

**Cause.** The file that all writers had open became `DIR/FILE`. Writers also opened it by name, so a planted hard link could lead them into another of the owner's files.

**Fix.** An image is *sealed* before the commit (`store/folder/image.rs`). It loses the name by which writers open it. If any writer was replaced, or a close had to write a part again, it is copied
through its checksums, and only the copy is kept. The checksum in the mark has gone. A writer refuses a file that has a second name.

**Test.** `flat_late_write_changes_users_file`, `flat_large_image_refused_after_late_write`, and `a_file_that_has_another_name_is_not_written`. The simulator fails on any write to a sealed image.
The copy also finds the bytes that the deliberate bug `UnsharedErrors` loses, so that bug now shows as a failed save, and no longer as a wrong one.

**Cost.** One more rename in every flat save. A save that replaces a writer is copied by one process, and needs [a little more room](flat-copy-needed-room-twice.md). Not measured.
A snapshot by `cp -al` under a running save can fail that save.
