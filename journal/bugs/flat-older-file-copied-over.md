# Without marks, an edited `DIR/FILE` was destroyed

**Showed.** On a file system without extended attributes, a save replaced a file that `cp -p` had written over the image. In a folder that `tar` or `cp -dr` had restored, a save or `sheaf rm` destroyed an edited file.

**Cause.** An image without a mark counted as unchanged if it was no younger than its directory. `cp -p` sets a time back, and a copy resets or rounds both.

**Fix.** No times of two files are compared. Where an image cannot carry its mark, the mark is a file beside it, which has the image's exact time and length. With neither, the checksums decide.

**Test.** `flat_older_file_copied_over_an_unmarked_image_is_destroyed` and `flat_edit_is_destroyed_in_a_restored_backup`.

**Cost.** One more look in each flat save, and one small file where there are no attributes. The first save reads the file once in a copy without attributes, or over an unmarked image of an earlier version. Not measured.

**Found by.** A review of the fix of [a user's flat file](flat-users-file.md), and a tester of the tools.
