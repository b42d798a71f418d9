# A recovery deletes nothing, and does not guess

## The problem

A server that was restored from a backup has the same disk as one that was only away. A recovery after a restore also sees the same copies of the catalog as
one after a save that succeeded by `--without`. The two want opposite answers, and Sheaf guessed: by gaps in the log, by witnesses of those gaps, by whether newer
checkpoints were still whole, and by which list of servers a copy had. Each guess mended one script and led to the next. Four more cases showed that:

| script in `testing/regressions/servers/` | what the guess did |
| --- | --- |
| `recover_deletes_a_backup_whose_foremost_server_was_replaced` | deleted all 10 objects of a backup |
| `recover_drops_a_save_that_only_an_added_server_confirmed` | deleted all 5 objects of a reported save |
| `saves_after_a_restore_of_some_servers_delete_the_backup` | deleted the backup, with no recovery at all |
| `loss_beyond_parity_makes_healthy_servers_set_aside` | made healthy servers keep what had expired |

## The rule

A server keeps everything unless it has proof that history went on without a break (`crates/server/src/keeping.rs`).

- Each `sheaf recover` that changes anything draws a mark. A server whose copy has another mark sets aside that copy and every object before it follows.
- So does a server that starts with a checkpoint which is no longer kept, unless a quorum has followed the catalog in one run since before that server's last change.
  No process runs through a backup that is made while the cluster is down. Silence is no proof, so nothing waits, and no doubt is stored.
- `sheaf recover` refuses where copies conflict, and names each choice. A wrong choice deletes nothing.
- `sheaf purge` deletes no object itself. It gives each its name back, and reclaiming decides, so it cannot take what a checkpoint or a call needs.

## What was tried

| option | result |
| --- | --- |
| refuse only histories that have forked | misses the first two scripts, in which one history is a prefix of the other |
| refuse any difference between copies | stops ordinary recoveries, since some server always lags. So the checkpoints that copies name are compared |
| set aside only if a server's own copy loses a checkpoint | with the wrong choice in the second script, all 5 objects were deleted: their holders had never seen the commit |
| keep only the objects that nothing names | a lost checkpoint can inherit from named objects that expire later |
| find a recovery among the last 256 changes | misses a server that was away for longer, and `--without` on a current catalog. So the mark is stored in the copy |
| at a start, compare only the checkpoints that the copy names | a backup made just after a save may have its commit on a bare quorum. So a server also looks for objects of commits that it missed |
| keep objects aside, and leave it at that | a file that was open in a mount still gave `EIO`, since a recovery ends every hold. So servers read what is aside, and the mount takes its hold again |

## What a second tester found

| tried | result |
| --- | --- |
| a backup on 1 to 4 of five servers, and on 1 to 3 of three with etcd, beside the newer catalog or an empty one | no object was deleted |
| an upgrade from 3f5e5dc8, and then a backup that it had made; a second cluster from what was set aside; 1, 2 and all servers moved, and one replaced | all read the right bytes. Neither the upgrade nor a move set anything aside |
| 39 saves and reads, beside purges without a pause and a `recover --without` every 5 s | all right |
| 20 times `sheaf down` and `up` just after a save or an `rm`, and 6 kills of every process | nothing was set aside |
| 10 times `sheaf down` under a job that does nothing but save | once, all servers set aside. The likely cause is a commit that the catalog had and no server yet, and a backup beside a newer catalog looks just the same |
| the whole cluster goes back with its catalog, and 1,200 saves later one server gets a backup of the history that was left | the guess was that the others would vouch for it, since no log reaches that far. They do not: a start of the whole cluster begins a generation |
| a checkpoint is repaired after its backup, which is then put back beside the newer catalog | **the purge said that nothing would be lost,** and removed the only copies of the catalog by which it could be read. It now names each file that lacks more than parity covers. Naming every repaired checkpoint instead would warn after each ordinary outage |
| a server's backup lacks the last commit, which was a close, or has been repaired since | **its objects were deleted.** The server looked only for objects of the attempt that had committed, and only if that was no longer kept |

## The price

Needless setting aside cannot be ruled out as well. Every recovery costs room until a purge, and so do outages in turns. In `doubt_spans_two_outages`, four of seven servers
set aside, where none did. In `added_servers_turn_a_doubt_into_a_backup`, the two that return with an expired checkpoint do, but adding servers no longer causes it.

A server needs room for a second copy of the catalog before it follows a recovered one. A snapshot of a running server, put back while a quorum runs on, still counts as an old disk.
