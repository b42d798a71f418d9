# A passing error closed a file to its group

**Showed.** After one `EIO` from `fchmod`, a flat save or an export succeeded, and a file of mode 0640 had 0600. Later saves kept that. No bytes were lost.

**Found by.** A tester, who failed each call of a save in turn.

**Cause.** `set_mode` took any error for a file system that has one mode for all files, as long as the file was no more open than was wanted.

**Fix.** Only a refusal counts as that. Any other error is tried again by a save, and fails an export.

**Test.** `folder/passing_error_closes_a_file_to_its_group`.

**Cost.** A file system that answers every change of mode with `EIO` can no longer replace a private file, or save in a closed directory.
