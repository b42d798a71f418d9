# A recovery can succeed without a commit whose copies are all damaged

**Showed.** On a busy machine, `sheaf recover` rebuilt the catalog from one server's copy, which lacked the last checkpoint. That showed in 2 of 6 runs, and in 1 of 6 with 0.3.0.

**Found by.** The script itself, under load.

**Cause.** Not traced. That server had probably not copied the commit when it was killed, so its copy was old and sound, and the other two were damaged.

**Fix.** None yet. A recovery should refuse while the damaged copies could make a quorum.

**Test.** `servers/damage_behind_an_unsynced_mark_passes_for_a_tear`, which had to hold until now, and is expected to fail sometimes.

**Cost.** None.
