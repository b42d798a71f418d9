# A recovery could succeed without a commit whose copies were all damaged

**Showed.** On a busy machine, `sheaf recover` rebuilt the catalog from one server's copy, which lacked the last checkpoint. That showed in 2 of 6 runs, and in 1 of 6 with 0.3.0.

**Found by.** The script itself, under load.

**Cause.** Two of three servers are a quorum, so the third may lack a commit. Its copy was old and sound, and the others were damaged. A recovery asked only for one sound copy, and logged a warning.

**Fix.** Each server tells how far its lost copy had reached, by its mark. A recovery refuses if those that were beyond the best copy, or cannot tell, could have made a change durable. It names the `--without` that goes on.
A tester, which was a language model, then emptied the disk of one of the two. So where a mark proves that there was a later change, servers that have not caught up may also have lost it, as many as parity covers. At first any server counted so, and the simulator showed a needless refusal.

**Test.** `servers/recovery_takes_a_sound_copy_that_lacks_the_commit`, and `servers/damage_behind_an_unsynced_mark_passes_for_a_tear`, which met it by chance. The tester's case is `servers/recovery_succeeds_without_a_commit_beside_an_emptied_disk`.

**Cost.** Going back to a damaged copy by hand takes one more option.
