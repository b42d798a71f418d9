# Servers that were restored from a backup deleted it

**Showed.** The servers' disks were lost, and their folders were put back from a backup. The catalog was left as it was. Within seconds every object of the backup was deleted.

**Found by.** A tester of the operator's commands.

**Cause.** A server that is behind always followed the catalog, and obeyed its reclaiming. Nothing noticed that the changes which the catalog called durable were on no disk any more.

**Fix.** A server that starts without such a change asks the others who has it (`crates/server/src/restored.rs`). If fewer do than the losses that parity covers would leave, it sets its
copy and its objects aside. One that has only followed the catalog sooner is no witness. Until enough have answered, a server serves but deletes nothing.

**Test.** `servers/restored_servers_are_wiped_by_the_newer_catalog`.

**Cost.** `Health` has a new field (protocol 18). A server that starts behind probes the others before it catches up, for up to a quarter of `suspect_after` if too few answer.
While too few do, it frees no space, and holds its former copy in memory.

**A restart.** A server that was restarted while it waited for witnesses forgot its doubt, and counted as one, so the whole backup was still deleted
(`servers/restored_servers_forget_their_doubt_in_a_restart`). Before it follows, it now stores the gap and its former copy in a file (`crates/server/src/gaps.rs`). A first attempt
joined the gaps of several starts, and wanted witnesses of all of that range. A tester showed that servers which were only down in turns then set their objects aside
(`servers/doubt_spans_two_outages`). So gaps stay apart, and witnesses are counted for each change. The servers that made a change durable are always among them.

That costs two syncs and a copy of the catalog on the disk, at each start at which a server is behind and hears too few. A restart no longer ends its wait. It keeps eight gaps: a ninth
replaces the oldest that guards no objects, or else the eighth. On a full disk it stores only the file's name, so after a restart it can set aside its objects but not their copy. If not even
the name fits, it does not catch up until the witnesses answer. A gap with too few witnesses stays, so a server that later loses its copy may set its objects aside needlessly.

`Health` lists the gaps (protocol 19). A tester found that the wait outlasted `sheaf recover --without`, in silence (`servers/doubt_outlasts_recover_without`). That command now tells
the servers whom it gives up, and `sheaf status` names a server that waits. One that is down during the command needs it run again.
The script went on failing, because it took objects that were set aside for ones that were not freed. Its replacement leaves those out, and demands that later ones are deleted.
It also has a slow link, which showed that a server gave its witnesses only a second to answer. They now get four times `suspect_after`, and the command can take that much longer.

**Still open.** [Added servers](added-servers-turn-a-doubt-into-a-backup.md) can turn a wait into a set-aside.

Old disks that may only have been outside the last quorum, such as two of four, pass for that. Such a part of a backup may be readable by itself, as two of three are,
and is deleted all the same (`servers/some_restored_servers_delete_their_backup`).

An attempt asked every server, and set the objects aside if more than parity covers had an old copy and the rest were no quorum. The script passed. But one old disk beside one
server that had been away, which parity covers, has the very same copies: both then kept all their objects for good, although the newest checkpoint was whole. Every start behind also
waited for silent servers. So it was undone. No rule on the copies' positions can tell the two cases apart. A server could look for the objects that the newer checkpoints have
on it. That has not been tried, since servers do not read manifests.
