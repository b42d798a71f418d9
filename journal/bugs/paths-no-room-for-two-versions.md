# Open: on ordinary paths, a save fails where only one version fits

**Showed.** A file that grew from 8 to 14 MiB on a disk of 21 was not saved, nor were three files that were open at once. On a tight disk a dead job's draft fails each restart. MPI alone saves all these.

**Cause.** The previous file and a dead job's draft keep their room until a commit, as promises 12 and 13 say. An open cannot know how large the file will be.

**Fix.** None for a file that grows: it could be saved only by destroying the previous one first. The call fails, and the previous file stays whole.
Writing in place beside a dead job's draft would often fit, but where it did not, it would destroy a file that MPI alone would have saved. So that open is still refused, and names the draft.
Several files that are open at once could reserve their room at the open. That has not been tried.

**Test.** `paths/save_fails_without_room_for_two_versions` and `paths/dead_draft_fails_each_restart`, which are expected to fail.

**Cost.** None.
