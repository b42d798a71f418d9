# Servers that were restored from a backup deleted it

**Showed.** The servers' disks were lost, and their folders were put back from a backup. The catalog was left as it was. Within seconds every object of the backup was deleted.

**Found by.** A tester of the operator's commands.

**Cause.** A server that is behind always followed the catalog, and obeyed its reclaiming. Nothing noticed that the changes which the catalog called durable were on no disk any more.

**Fix.** A server that starts without such a change asks the others who has it (`crates/server/src/restored.rs`). If fewer do than the losses that parity covers would leave, it sets its
copy and its objects aside. One that has only followed the catalog sooner is no witness. Until enough have answered, a server serves but deletes nothing.

**Test.** `servers/restored_servers_are_wiped_by_the_newer_catalog`.

**Cost.** `Health` has a new field (protocol 18). A server that starts behind probes the others before it catches up, for up to a quarter of `suspect_after` if too few answer.
While too few do, it frees no space, and holds its former copy in memory.

**What it cannot see.** A server that is restarted while it still waits for witnesses forgets its doubt, and counts as one, so the whole backup can still be deleted. That is open
(`servers/restored_servers_forget_their_doubt_in_a_restart`). The doubt would have to be stored with the copy, which has not been tried. Old disks that may only have been
outside the last quorum, such as two of four, pass for that. Such a part of a backup may be readable by itself, as two of three are, and is deleted all the same.

**Later.** What is open here has since had an attempt, which is [not applied](../unapplied-fixes.md).
