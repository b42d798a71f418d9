# On ordinary paths, files in many folders used up the descriptors

**Showed.** Under a limit of 1,024, a job opened 600 files, each in its own folder. The last 117 opens failed, where MPI alone has no failure.

**Found by.** A tester of the MPI-IO clients.

**Cause.** Since [the layer follows no planted name](paths-followed-planted-names.md), it kept a descriptor of each such folder.

**Fix.** Folders get a sixteenth of the limit. A further one is opened for each call, and must then be the same inode.

**Test.** `paths/files_in_many_folders_use_up_descriptors`.

**Cost.** One more open in each call on such a folder. Not measured.

**A tester of the fix** found that if such a further folder was renamed while its file was open, the close failed (`paths/close_fails_in_a_renamed_one_of_many_folders`).
MPI's own descriptor of the draft follows the rename, so the layer now finds the folder again by that, and holds it for the close. Each call on such a folder then lists the process's descriptors.
