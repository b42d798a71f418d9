# A partial save committed an inherited file whose sync had failed

**Showed.** A node's sync took 4 s to give `EIO`. Another node raced the task, its sync succeeded, and the save committed that very file.

**Found by.** Two testers, from a lead of a third who read the code.

**Cause.** Only the first sync to meet a failure learns of it, and the root heard only the winner. A lost answer did the same.

**Fix.** If any grant of an `Inherit` task has ended without its answer, all the task's files count as unsynced, and the root copies them.
So that a node which is only slow causes no copy, such a task is raced only after the time that the copy may take. Waiting for every loser lost: one stuck node would hang the save.

**Test.** `folder/slowly_failing_sync_of_an_inherited_file_is_dropped`.

**Cost.** A node that hangs in such a task holds the save up for 10 s more. After that, or a broken link, the files of its running tasks are copied, and take room of their own.
