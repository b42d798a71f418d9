# On overlayfs, a flat save took its own file for another program's

**Found by.** A tester of containers.

**Showed.** A flat file had come with a container's image. The next save warned of another program, and left a whole copy as `FILE.displaced-…`.

**Cause.** Overlayfs copies a file to its upper layer as it is renamed. The copy has a new time of birth and, since the file has two links, a new inode. So what the exchange had displaced was not the file that had been looked at.

**Fix.** On overlayfs a change of nothing makes that copy before the look, also in `sheaf rm`.
Leaving the time of birth out of the comparison was tried first, and failed on the inode. Leaving that out too could have cost a person's file.

**Test.** `folder/flat_file_from_an_image_passes_for_another_programs`.

**Cost.** One more call in a flat save on overlayfs.
