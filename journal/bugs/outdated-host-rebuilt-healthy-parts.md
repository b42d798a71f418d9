# A host with an old cluster file rebuilt healthy parts

**Showed.** While the cluster was starting, a maintenance server whose file lacked two servers rebuilt their parts elsewhere. Nothing was lost.

**Found by.** The tests, on a loaded machine.

**Cause.** Only the check before a repair looked for unlisted servers. If it could not read the manifest yet, it saw none, and the repair then could.

**Fix.** The repair looks too, in each manifest that it has read.

**Test.** `maintenance_with_the_old_file_deletes_nothing_and_leaves_repair_to_another`, which meets that order only now and then.
