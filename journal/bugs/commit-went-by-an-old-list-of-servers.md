# A commit went by an old list of servers

**Showed.** Servers were put into racks while a stored file was open. Its close succeeded, one rack was lost, and the checkpoint with it. A close also committed to
servers that had been retired and found drained, and another failed because it counted its quorum among servers that were gone.

**Found by.** A tester of the operator's commands.

**Cause.** An attempt kept the policy of its open, which for a stored file may be hours old. And only a repair moved parts off retired servers.

**Fix.** The last step before a commit reads the policy again (`coordinator/src/roster.rs`). If the list has changed there is another round, which checks every segment for stripes in one rack.
A part on a server that has left the list counts as lacking, [also if a save only inherits it](partial-saves-undid-a-retirement.md). A server that is joining is told from one that has left by its own cluster file.
A change between that step and the swap is like one just after the commit: repair mends the file, and until then its servers have sealed objects.

**Test.** In `stored/`: `close_ignores_racks_set_since_the_open`, `close_counts_the_quorum_in_the_list_of_its_open`, `close_commits_to_servers_that_seemed_drained` and
`old_cluster_file_commits_to_retired_servers`.

**Cost.** One more read of the catalog in each save, close and repair. A close during a retirement moves the file's stripes itself, and a job with an old file writes some stripes twice. No time was measured.
If the groups no longer fit on the servers that are left, the close writes the whole file again, and needs room for both copies. With 157 of 290 MiB used and two of six servers retired,
it failed for lack of space after 12 s, where it used to commit in 0.1 s. That is open, and no repair has been tried: `stored/close_during_a_retirement_needs_room_for_a_second_copy` is expected to fail.
