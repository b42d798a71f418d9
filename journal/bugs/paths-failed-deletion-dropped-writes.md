# On ordinary paths, a close dropped its writes after a deletion that had failed

**Showed.** A job tried to delete a file that it had open, and the file system refused. The job wrote on, and its close succeeded. The file had only its old bytes, and no draft was left.

**Found by.** A tester of the MPI-IO clients.

**Cause.** The draft was discarded before the file was removed, and nothing took that back.

**Fix.** The file is removed first. If that fails, the draft is as it was.

**Test.** `paths/failed_deletion_drops_an_open_files_writes`.

**Cost.** If the deletion is a close's, that close spoils the draft like any other that fails. The draft then stays in sight, and the job's other handles cannot commit it.
If the record cannot be written after the removal, the deletion reports an error although the file has gone.
