# Without marks, an older file that was copied over `DIR/FILE` was destroyed

**Showed.** On a file system without extended attributes, `cp -p mine DIR/FILE` was followed by a save, which replaced the file without a word.

**Cause.** `cp` writes into the image, and `-p` sets its time back. An image without a mark counted as unchanged if it was no younger than its directory.

**Fix.** It must also be no older than its own inode, nor ten minutes older than the directory. Otherwise its bytes decide.

**Test.** `flat_older_file_copied_over_an_unmarked_image_is_destroyed`, and a test of `Stamp::is_as_old_as`.

**Cost.** Without marks, a save reads the file once in a copy of the folder, or if the save before took ten minutes from its last write to its commit. Not measured.

**Left.** Where files have neither marks nor a time of birth, a file that is up to ten minutes older than the commit still passes.

**Found by.** A review of the fix of [a user's flat file](flat-users-file.md).
