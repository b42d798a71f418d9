# On ordinary paths, a killed job's copy took room unseen

**Showed.** A job was killed while the layer copied its file. The restart found no room for the file twice, was left to MPI, wrote over the good file, and ran out of space.

**Found by.** The outside review.

**Cause.** Only a commit removed a dead job's `.copy`, or its draft in which nothing had been written yet. Neither is named to the user.

**Fix.** An open that finds less room than twice the file removes other jobs' copies first, and is then protected as on a clean disk.
A file that grows until both versions no longer fit still fails to save, and now keeps its old version.

**Test.** `paths/killed_copy_takes_room_unseen`. It used to ask that 7 MiB be saved beside 4 on a disk of 10, which only giving up the old file can do. It now asks that
what fits be saved under protection, and that what does not fit leave the old file whole.

**Cost.** On so full a disk, a living rival that is just copying the file gets `MPI_ERR_FILE_IN_USE`.
