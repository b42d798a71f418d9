# On ordinary paths, a close dropped its writes after a deletion that had failed

**Showed.** A job tried to delete a file that it had open, and the file system refused. The job wrote on, and its close succeeded. The file had only its old bytes, and no draft was left.

**Found by.** A tester of the MPI-IO clients.

**Cause.** The draft was discarded before the file was removed, and nothing took that back.

**Fix.** The file is removed first. If that fails, the draft is as it was.

**Test.** `paths/failed_deletion_drops_an_open_files_writes`.

**Cost.** If the deletion is a close's, that close spoils the draft like any other that fails. The draft then stays in sight, and the job's other handles cannot commit it.
At first a brief fault in storing the record after the removal let the close bring the file back, and its other names lacked the writes (`paths/fault_around_the_record_misleads_the_next_save`, by a tester).
That is now tried for 20 s. After a longer fault, or a removal that takes effect and reports an error at every try, the deletion fails although the file has gone, and a close can still part the links, with a notice.
