# One job in a rootless container locked a team out of its folder

**Showed.** After a guest's job in a container, the folder's owner got `SHEAF_DENIED`. The folder was a group's, and did not pass that group on.

**Found by.** A tester.

**Cause.** The guest's directories in `.sheaf` take the folder's group. A group that is not mapped cannot be given, so they stayed the guest's alone.

**Fix.** Such a guest makes none, and its error names `chmod g+s`. We did not open them to all instead: a folder that is later opened for reading would then be writable.

**Test.** `interfaces/container_gives_the_work_directory_to_a_subordinate_user`.

**Cost.** Until then the folder is read-only to such a job.
