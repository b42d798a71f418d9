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

**Only some servers.** Two restored servers of three passed for servers that had been outside the last quorum, and deleted a backup that they could have read
(`servers/some_restored_servers_delete_their_backup`). A first attempt went by the copies' positions, and was undone: one old disk beside one server that was away has the very same copies.
So if more servers than parity covers are not known to be witnesses, a server now keeps its doubt until it has read the kept checkpoints' manifests (`crates/server/src/losses.rs`).
It sets its objects aside if it may lack parts of a checkpoint that has lost parts in more failure domains than parity covers.

A server that starts behind therefore waits for all but `parity` domains, for up to a quarter of `suspect_after`. If they do not answer, it stores its doubt, frees no space for
a second or more, and reads the catalog's files and every manifest once. A checkpoint that was lost in another way can make it set its objects aside needlessly. A server that has all its
parts of the newer checkpoints, or that starts empty, still becomes a witness. So restored servers count as old disks if, without those, they are no more than parity covers.

That had two bugs of its own: with a [full disk](full-server-never-caught-up.md), and with [retired servers](silent-servers-passed-for-lost.md).

**Still open.** [Added servers](added-servers-turn-a-doubt-into-a-backup.md) can turn a wait into a set-aside.
