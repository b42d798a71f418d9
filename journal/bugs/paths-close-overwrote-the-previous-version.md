# A close after a `chgrp` overwrote the previous version

**Showed.** Root gave an open file a group that the user is not in. Another job that had the file open then read parts of two versions.
If PnetCDF had clobbered the file by removing its name, as some versions do, a backup by a hard link lost the previous version.

**Found by.** A tester, with a stand-in for those versions.

**Cause.** To [keep that group](paths-close-failed-after-a-change-of-rights.md), the close copied the new version into the old inode, which others still relied on.

**Fix.** It no longer does. Nothing tells whether another node has that inode open.

**Test.** `paths/reader_sees_a_mix_after_a_chgrp` and `paths/clobber_after_a_chgrp_overwrites_a_backup`.

**Cost.** The file does not keep the new group. Its mode is narrowed, and the close gives a notice. What `paths/close_fails_after_a_chgrp` asked of that group is now the open `paths/close_undoes_a_chgrp`.
