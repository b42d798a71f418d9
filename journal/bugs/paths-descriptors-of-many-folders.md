# On ordinary paths, files in many folders used up the descriptors

**Showed.** Under a limit of 1,024, a job opened 600 files, each in its own folder. The last 117 opens failed, where MPI alone has no failure.

**Found by.** A tester of the MPI-IO clients.

**Cause.** Since [the layer follows no planted name](paths-followed-planted-names.md), it kept a descriptor of each such folder.

**Fix.** Folders get a sixteenth of the limit. A further one is opened for each call, and must then be the same inode.

**Test.** `paths/files_in_many_folders_use_up_descriptors`.

**Cost.** One more open in each call on such a folder. Not measured.

**Still open.** A tester of the fix found that if such a further folder is renamed while its file is open, the close fails and leaves the previous file (`paths/close_fails_in_a_renamed_one_of_many_folders`).
Nothing but a descriptor follows a folder that is renamed. The fix stays: both bugs give an error and lose nothing, and the old one needed no rename.
