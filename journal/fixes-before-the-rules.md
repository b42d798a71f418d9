# The fixes between 0.2.0 and 3f5e5dc8, one by one

These were patches, each for one case, newest first. Many were later replaced by a rule, so this page does not describe the product.
[bugs/](bugs/) has the stories.

## Fixed: wrong answers and lost data

- If servers shared a failure domain, a `sheaf status` that lost its links half way could show full redundancy for a file with crowded groups.
- `sheaf up` on a copy of a running cluster's folder could ruin the copy, if one of the original's servers was down. It is now refused.
- It could still do so if the original was paused. `sheaf up` now starts nothing while another process has the port of one that it would start.
- A save or close on servers goes by the cluster's list as it is at the commit. It no longer leaves new stripes on retired servers, or two of a group in a rack that was set meanwhile.
- A partial save could bring back stripes that had been moved off a retired server. It now moves those that it inherits itself, which takes time and room.
- What a rank writes to a stored file is sealed within seconds, so restarting or retiring servers in turn no longer fails the close.
- Under `SHEAF_PATHS`, an outage during an open no longer gives `MPI_ERR_FILE_IN_USE`.
- In a folder with `SHEAF_KEEP` above 9, an old damaged checkpoint counted as one of those that are kept.
- A close after `MPI_Finalize` deletes nothing, so with `MPI_MODE_DELETE_ON_CLOSE` it fails, and says why.
- A mount point that had files of its own, or the same inode number, passed for an empty store or `SHEAF_FROM` once that was unmounted. If a copy on another mount, with only subdirectories at its top, replaces such a folder under a job, absent names now give `SHEAF_UNAVAILABLE`. In `SHEAF_FROM`, so do names that exist.
- In `flat`, if `sheaf rm --after` had no room for its note, the next save destroyed a removed image that had been moved back. The kept images are now marked instead. Until those have expired, a removal by hand makes both a save and `sheaf rm --after` be refused.
- A job in a full folder removed checkpoints that had been moved away and back, if their rights had been changed too. A save that finds some missing now notes that in an extended attribute of its directory.
- A job whose own user shows as 65534 in a user namespace took every stranger's directory for its own, so a stranger could replace its flat file in a sticky folder. Such a job now gets `SHEAF_DENIED` in a folder of root and a team that has mode 0770 and no set-group-ID bit.
- A user who shows as 65534 in a user namespace took strangers for himself at a node's local sockets, under `SHEAF_PATHS`, and in `sheaf export`, `import` and `up`. Such a user's ranks now share a node's leader only if they share a namespace of process ids.
- In a folder, a checkpoint in which a job has met rot no longer counts towards `SHEAF_KEEP`, whichever interface it used. It takes room beside those that do.
  Nor does a flat one whose edited file has been imported, or has had a save refused.
- `sheaf export` refuses to write a flat file to its own `DIR/FILE`, where `sheaf rm` removed the copy too.
- An open of a flat file could get `SHEAF_CONFLICT` if another job committed just then, and that checkpoint was removed again.
- One false "no such file" from a folder no longer ends an open file's draft, or gives its job's reader the previous checkpoint.
- A load of the newest that was overtaken could give `SHEAF_INVALID` or `SHEAF_NOT_COMMITTED` after it had filled some memory. It now gives `SHEAF_EXPIRED`.
- Two exports to one name could leave one's image beside the other's list of arrays. They now take turns.
- `sheaf export` refuses another user's file in a sticky directory. Root's export used to give him the checkpoint.
- A job that only read a store without `.sheaf` got `SHEAF_NOT_COMMITTED` while that was unmounted. It now gets `SHEAF_UNAVAILABLE`.
- `sheaf ls` left out checkpoints after one passing denial, and said nothing of a closed directory.
- Saves through nested stores did not take turns if the inner one was named by a bind mount.
- In a folder, a load of the newest arrays never returned beside a job that saved faster than it read. It now gives `SHEAF_EXPIRED` after five tries.
- A `sheaf rm` that was paused while a job saved twice succeeded, although the file lived on.
- `sheaf rm --after` left a removed checkpoint in `DIR/FILE`, if it went back to one in `segments` that had been copied in. It now refuses.
- `sheaf verify` passed a flat file that had been edited in a hole, or made longer.
- In a rootless container, all who are not mapped passed for one user. A stranger could replace a flat file, a private file could change its group, a save could hang, and owners could be locked out.
- A `SHEAF_FROM` that was unmounted after the join, or that one node lacked, passed for empty, and a first save committed zeros. One that was removed gave `SHEAF_INVALID`, and now gives `SHEAF_EXPIRED`.
- `sheaf mount` took a file for absent if it was in a subdirectory of `SHEAF_FROM`, or if its `FILE.sheaf` was a symbolic link.
- Below two directories that are closed to all but different groups, a save shut out its user's colleagues.
- `sheaf mount` took a file for absent if it was two levels below a directory that cannot be listed.
- A job that found the folder full removed another file's expired checkpoints that had been moved back.
- A flat image that was moved back after `sheaf rm --after` was replaced by the next save, if Sheaf's own link to it had gone. `FILE.sheaf` now gets an extended attribute too.
- `sheaf rm --after` uses the reserve if there is no room for that attribute, and warns if that does not help.
- A relative `SHEAF_STORE`, `SHEAF_FROM` or `SHEAF_CLUSTER` no longer moves when an MPI program changes its directory.
- `MPI_File_delete` removes a stored file that the job has created and not closed. Its bytes used to be in the file that was created next.
- Under `SHEAF_FROM`, a file that a job deletes and creates again begins empty. HDF5 can recreate a file that has lost its description.
- Under `SHEAF_PATHS`, a file that all ranks open keeps its owner and its hard links if the job dies before its close, or the close fails. Its other names and its readers get only what is committed.
- Under `SHEAF_PATHS`, a file that was copied at its open, and unlinked before the first write, no longer comes back at the close.
- Under `SHEAF_PATHS`, if a job deleted an open file with a second hard link and made a new one under its name, the other name lacked the old handle's writes, and that close failed.
- Under `SHEAF_PATHS`, a close waits 20 s, and not one, for a fault to pass before it gives up a file's other hard links or its owner.
- Under `SHEAF_PATHS`, a close could write over what another job saved meanwhile by another hard link. That job now gets `MPI_ERR_FILE_IN_USE`, where the file system has locks. Where it refuses them, the copy marks the file with the attribute `user.sheaf.copy-back.INODE`, and that job is refused or parts the links.
- Under `SHEAF_PATHS`, after a failed save and a good one by all ranks, a reader that was open before both kept the failed bytes, and a descriptor's writes were lost. If a descriptor writes between the two, or there is no room for a copy of the failed draft, the second open now fails once.
- Under `SHEAF_PATHS`, after a deletion of an open file had failed, its close succeeded and dropped all its writes.
- Under `SHEAF_PATHS`, `MPI_Finalize` no longer deletes a file for a handle with `MPI_MODE_DELETE_ON_CLOSE` that was never closed.
- Under `SHEAF_PATHS`, a PnetCDF job that had lost to a rival could commit its independent writes into the winner's file.
- Under `SHEAF_PATHS`, a fault in a close left its handle counted as open, so that the job's next save committed a failed close's bytes, wrote in place, or failed.
  Nor can another handle commit a close that has failed for lack of descriptors, or because only its first rank was cut off from the file system.
- An HDF5 or netCDF-4 file that is still open when the program exits with a status other than 0 is no longer committed by HDF5's exit handler. That holds for a complete file too, so close it yourself.
  Nor is it by `H5close` in an exit handler, whenever that was registered.
- MPICH runs exit handlers in an `MPI_Abort` of one rank. They no longer commit a file that was open at that call.
- An `H5Fcreate` that refuses its settings no longer commits an empty file.
- `nc_abort` of a netCDF-4 file that is being created leaves the previous checkpoint as the newest, or the previous file under `SHEAF_PATHS`.
- On a stored file that all ranks had open, the `ncmpi_close` of an open by only some of them did not commit its independent writes.
- Beside a newer open of the same stored file, PnetCDF's collective and independent writes could take effect in the wrong order.
- Under `SHEAF_PATHS`, a passing fault no longer parts hard links for good, or leaves the new file after a failed close.
- Under `SHEAF_PATHS`, a close undid a change to the file's rights or attributes that had come since the open. It now keeps that, or fails if the job's user cannot.
  A group that it cannot keep does not fail it: it narrows the mode, and gives a notice.
- On a stored file, HDF5's collective writes that convert their type keep their order, and all ranks see metadata that only rank 0 writes. That holds behind a profiler too.
  Any message between ranks now orders HDF5's writes before it, as on a POSIX file system. The first message after an independent or converted `H5Dwrite` costs its rank three syncs.
- `ncmpi_abort` of a file that is being created, or an `ncmpi_close` that refuses its definitions, leaves the previous checkpoints, or the previous file under `SHEAF_PATHS`.
  That holds for a static PnetCDF behind a profiler too, and for a file that the job writes in place, which `ncmpi_create` then copies first.
- A read in `external32` sees a recent write to part of a number.
- `sheaf export` keeps a change to the rights of the file that it replaces, if that comes while it writes.
- A nonblocking collective call on a stored file has one outcome on all ranks, however late a rank is. No part of a failed write in atomic mode is committed.
- A flat file that is made private while a save writes its image stays private.
- One passing error of the file system no longer leaves a flat file, or the file that an export replaces, closed to its group.
- No other process of the job can commit half of a failed close. In a folder, a close beside another open of the file waits up to 0.5 s for a sign from that one.
- Under `SHEAF_FROM`, a first save through MPI-IO inherits from what any process of the job has last read, and not from a newer checkpoint.
  Notes of that are in `.sheaf/reads/`, and each read from there lists one directory of the store.
- An MPI-IO open that may create a file can empty and rewrite it, although its newest checkpoint has lost its manifest or its description.
- One rank's setting that cannot be parsed fails the join on all ranks. In Rust, `Settings` has a new field, `mistake`.
- In a folder, `sheaf rm` frees what a dead job had open of the file.
- An MPI-IO view of millions of blocks stays within the limit on memory.
- A new stored file that `MPI_MODE_DELETE_ON_CLOSE` has deleted no longer comes back while another handle is open.
- A reset of an idle connection to rank 0 no longer fails nonblocking calls, atomic mode or the shared pointer.
- In Python, Ctrl-C or `sys.exit` during a load no longer puts a rank out of step.
- While a flat file is replaced, `FILE.sheaf.json` has `"incomplete": true`, and `sheaf import` refuses it.
- In Fortran, a section that has a name from `ASSOCIATE` is no longer saved or loaded as if it had no gaps.
- A barrier shows a rank's writes to a stored file also while another thread uses the file, and threads with a handle each no longer deadlock.
- What a failed close of a stored file had written is no longer committed by the job's next close, and `MPI_Finalize` does not wait for it.
  That also holds if another handle on the file stays open.
- Damage to the servers' copies of the catalog no longer lets a recovery delete the newer objects. A server's folder has the new file `catalog.m`.
- `sheaf recover` refuses if every server's copy of the catalog is damaged or lacks a file. It used to bring back an older state in silence.
- The close of a stored file fails if a failed read, or a panic, has dropped writes. A lack of memory for its buffers is an error, and no longer a panic.
- A collective write to a stored file is published before it returns, so it can no longer undo a later write. Series of small collective writes are slower.
- A server whose disk had died went on confirming its data, so one more loss destroyed the newest checkpoint. It now finds out
  at its next confirmation, or within seconds when idle. `sheaf status` shows it as `failed`, and it is rebuilt at once.
- A disk that lost new writes and kept its old ones still confirmed a partial save, or the close of a file that had been synced. A confirmation now reads from a new part too.
- A partial save on servers succeeded over rot in what it inherited, so one more loss destroyed it. The servers now read all that it inherits
  before the commit, and damage is rebuilt. **Partial saves, and closes of files that are changed in part, take that much longer.**
- The close of a stored file on servers succeeded over rot in what it had synced earlier. The servers now read the whole file before the commit.
  **A close takes that much longer.**
- A lost or rolled-back catalog made every checkpoint unreadable. Servers now keep copies of it, and `sheaf recover`
  rebuilds it from them, also under running jobs. A commit is reported only once a quorum of servers has it.
  No read, listing or status rests on a change that no quorum has, and ranks keep one outcome if the catalog loses it.
- A save that has lost its race to commit is refused if there is no quorum, and no longer waits for one.
- A server that was away during a recovery does not stop the catalog when it returns, and a slow one does not keep it from being verified.
- Quorums are counted in the cluster's own list of servers, which follows the servers' files. A caller's file no longer matters.
- A server that returns after `sheaf recover --without` sets aside what only it had.
- So do servers that are restored from a backup beside a newer catalog. They used to delete it. That holds if only some are restored too, as long as they are more than parity covers and a newer checkpoint is lost with them. A server that starts behind deletes nothing until enough others have answered. It remembers that across restarts, in new files `doubt.*` and `missed.*` in its folder. `sheaf status` names a server that waits, and `sheaf recover --without` ends its wait for those servers.
- `sheaf recover` takes a restored backup although servers that were added since have a newer copy. If those may have gone on by themselves, it asks which side to give up.
- `sheaf recover` no longer has a backup deleted because one restored server had already run beside the newer catalog. The backup is set aside.
- If `sheaf up` is killed, or finds the disk full, while it formats a replacement for a lost catalog, the next one formats it again.
- A server that was replaced at another address, and returned with its old cluster file, took stripes that nobody else could find. It now ends, if its successor is up.
- A member of the catalog ends when its folder is removed or replaced, as a server does. `sheaf up` ends such processes before it starts any, so a backup that has just taken their place is not deleted.
- Servers whose copies of the catalog were missing, or came from another version, passed for a new cluster, and every object was deleted.
  A server that has objects is now never taken for a new one. Nor is one file of its copy taken for the newest if the other is gone.
- One flipped bit in one etcd member gave a wrong image, and spoiled the servers' copies. Each record of the catalog now has a checksum.
  A client leaves a member whose answer is damaged, and `sheaf recover` mends a catalog that is damaged on all of them.
- Records from an earlier build get their checksums in the upgrade, from two members that agree. Until a quorum of servers has been upgraded, the catalog
  is left as it is, so a client of this version cannot stop a cluster of an earlier one.
- In a folder, `sheaf rm --after N` went back to a checkpoint that had rotted. It now reads all of N first, as does a restart that has to put a flat file back.
- A stranger's turn above a store that its group may write stopped all saves. A colleague now leaves `.sheaf/member-UID-GID` where modes do not show his right.
- On servers, `sheaf rm --after N` could delete the only whole checkpoints. It now verifies N first.
- A partial save that lost its servers while they read what it inherits was refused only after that reading.
- An aggregator or a rank whose cluster file lacked the failure domains put several stripes of a group in one. Writers now go by the cluster's own list too.
- Once the catalog's records passed 256 MiB, one restart ended all saving for good. A commit that would take them past 64 MiB now gets `SHEAF_NO_SPACE`.
- Jobs that never left could fill the catalog too. Its head now counts their records. Above 32 MiB the oldest idle ones are forgotten, and above 64 MiB a join gets `SHEAF_NO_SPACE`.
- Each stall of a second in the catalog or the folder made a job wait another 22 s for a frozen rank. Such stalls now add 5.5 s at most.
- A longer outage of the catalog could still do so. A leader that nobody else answers now asks some servers whether it is cut off.
- Without a quorum of servers, the survivors of a death could wait although nothing had been committed. On servers every call now ends with a roll call of its ranks.
- Repair stopped if the maintenance server could reach no aggregator, or too few servers. The servers now rebuild by themselves, or another takes over.
- A firewall that rejected a job's connections for a moment ended the job. That now counts as silence. Each leader holds two more descriptors for each neighbour.
- Two etcd members did not start without the third if one had missed the last start. That one now discards its data and copies the other's.
- A flipped bit in a key, in one etcd member, hid a file. The members are now checked whenever the catalog starts from its disks, and `sheaf recover` mends it.
- After servers were put in one failure domain, `sheaf status` and `sheaf verify` passed older groups that one loss would destroy. Those now count as degraded, and are repaired.
- A server that had been cut off could take a replaced aggregator's write, if the catalog had just been put back to a backup. After any restart of the catalog, writes now wait until the servers have verified it.
- A server that was paused just before a write accepted it although the writer had been fenced meanwhile. It now removes the object, and refuses.
- An old or wrong cluster file could empty servers, lower the parity, or drop checkpoints. Links now check whom they
  reach, and `parity` and `keep` are the cluster's. `sheaf keep` changes the latter. `sheaf status`, `sheaf up` and the logs
  say when an edit of either is ignored, and what to do.
- A symbolic link planted in a folder made Sheaf overwrite or delete other files. It is now `SHEAF_CORRUPT`, as is a FIFO or a device.
- A flat checkpoint that was copied into a folder made the next save replace the user's own `DIR/FILE`. That is now `SHEAF_CONFLICT`.
  So is a save over an image that was edited, came from a fork, or was put back after it had expired. If the newest directory has gone, a restart leaves `DIR/FILE` and warns.
- Under `SHEAF_PATHS`, in a folder that a group may write, a member could make a job overwrite or disclose its user's private files.
  The layer now follows no link there, and checks each inode that it opens. A folder may also be renamed while a file in it is open.
  A `sheaf-incomplete` that is more open than its folder is now closed to others, or is not used.
- Under `SHEAF_PATHS`, a reader that opened a file during a close could get old bytes, or a different version on each rank.
  With `MPI_MODE_DELETE_ON_CLOSE` it could delete the file before reading it, or another handle's close brought the file back.
- In a folder, `sheaf export` said that an expired checkpoint was never committed, and failed beside a job that saved.
- `sheaf rm`, with or without `--after`, could remove a checkpoint that was saved after it began, and could then say that there was no file.
  It now removes only what it saw, and fails if a job has built on that meanwhile.
- On ext4 without a journal, a power cut could take a confirmed checkpoint from a folder.
- `sheaf up` and `sheaf init` did not make the name of a new cluster's folder durable.
- In a folder, a file that had lost only its last bytes passed for whole, so a save inherited it and a good checkpoint expired.
- In a folder, a partial save inherited rotten files, or files that had been copied in and not synced, and a good checkpoint then expired.
  It now reads and syncs what it inherits, which makes it slower.
- In a folder, that check, `sheaf verify` and `sheaf rm --after` missed rot beneath the page cache. They now drop a file's cached pages before they read it.
- In a folder, going back past the save that had raised `SHEAF_KEEP` lowered the number again. It now leaves the empty file `FILE.sheaf/sheaf-keep-N`.
- Deleting empty directories could make `sheaf rm` fail, and leave a flat file older than its newest checkpoint.
- Under `SHEAF_FROM`, a `sheaf_load` that had failed chose the checkpoint that the first save inherits from.
- A `SHEAF_FROM` that was not UTF-8 was ignored, so the job started from nothing. It is now `SHEAF_INVALID`.
- Two saves of one file could both succeed over the same checkpoint, if one job's `SHEAF_STORE` was inside the other's.
- With a cluster, a local user without the key could read and alter the bytes that ranks sent to their node's leader.
- Every local user could read the data folders of servers and of the catalog, and hold their locks. They now get mode 0700.
- `sheaf export` and `sheaf import` dropped a checkpoint's named arrays. Their list now travels in `OUT.sheaf.json`.
- In Python, an exception from a signal's handler turned a committed save into `Invalid` on one rank, and put the job out of step.
- In Fortran, a component such as `cells%t` saved the wrong cells. `layout%add` now refuses it, and the compiler checks the `target`
  attribute.
- In MPI-IO's atomic mode, one reset connection failed a stored file's writes and its close. One failed a call at the shared pointer too.
- Through MPI-IO under `SHEAF_FROM`, in a job without a name service, a file that was deleted and created again could have the other run's bytes.
- Through MPI-IO on servers, a part of a close that failed while the catalog was away could be committed by another open of the job.
- In Fortran, a complex component beside one real passed for contiguous, so the wrong cells were saved and loaded. It is now refused too.
- Under Open MPI, a darray with several ranks along an axis with `MPI_DISTRIBUTE_NONE` saved wrong bytes to a stored file. It is now `MPI_ERR_TYPE`.
- `MPI_Finalize` deleted a stored file, with what had been saved since, if a handle with `MPI_MODE_DELETE_ON_CLOSE` was never closed.
- In Fortran, `sheaf_get_attribute` of an array's text could use a wrong name for the array.
- Through xarray, a reversed slice that starts before the first cell gave cells, and not an empty array.
- A flat save, an import or an export made a private file readable, and a save to a closed directory could be read while it was built.
  The record that names the file of such a save is now as closed as its directory.
  `sheaf export` followed links that the kernel refuses to follow.
- Private bytes could also be read in a draft, in the trash, or after going back. A colleague's save, or root's restart, could lock the owner out.
- `sheaf up` overwrote files through links that another user had planted. It now refuses his folder.
- Another user of a node could hang an MPI-IO write, or a flat save on Lustre, by taking the names of local sockets.
- A job of root's accepted a join file that user 65534 had made.
- `sheaf import` with a mistyped input could take its arguments the other way round. It now takes only the order `IN FILE`.
- Under `SHEAF_PATHS`, another job's older copy of a file could undo a close that had written in place.
- Under `SHEAF_PATHS`, the hidden copy of a job that was killed could take the room, so that the restart wrote over the good file and ran out of space.
- Under `SHEAF_PATHS`, a close that failed because the folder could not be synced left the new file in place. It now puts the previous one back.
- Under `SHEAF_PATHS`, one passing fault at the open or in the copy had the job write in place.
- Under `SHEAF_PATHS`, OMPIO hung if a rival removed the draft while some ranks were still opening it.
- Without a name service, `SHEAF_EVERY_RANK=1` gives a late rank `SHEAF_LATENESS` to reach the end of `MPI_Init`.
- Under `SHEAF_PATHS`, a close failed although the program had repeated its failed write, blocking or not.
- Under `SHEAF_PATHS`, a path with a prefix in capitals, such as `UFS:`, was not protected, and nothing said so.
- Under `SHEAF_PATHS`, a write through a descriptor that was open before, as ABINIT makes, tore the previous file.
  And such a descriptor missed all that PnetCDF created on only some ranks.
- Under `SHEAF_PATHS`, a file that was written in place after the first of its handles was closed, as ABINIT's is, counted as committed. It now gets the notice, and counts as left to MPI.
- Under `SHEAF_PATHS`, an open file that was opened again by a path outside the patterns, or by a rank without them, gave old bytes or was changed in place.
- Under `SHEAF_PATHS`, a new file got the group and access list that its folder had when a dead job left `sheaf-incomplete` there.
- On Lustre, one task could take the error for another's lost write, and a flat save then succeeded with zeros in it.
  So could a task whose open of the image failed. On Lustre every write is now read back, in case another process has taken its error.
- A user's own `DIR/FILE` was destroyed if it had been edited in place, put back by a hard link after it expired, put there after a job died
  in mid-commit, or replaced during `sheaf import`. In a sticky folder a stranger could cause that. Sheaf now checks before every rename.
- So was an image that was moved back after `sheaf rm --after`, and, without extended attributes, one that had been edited before a backup or overwritten by `cp -p`.
  On such a file system a flat checkpoint's directory now has the file `image-mark`.
  A stranger's turn in `.sheaf` could replace a flat file in a directory that he could not write. In a sticky folder, a `.sheaf` of a third user's now gives `SHEAF_DENIED`.
- A file that took the name just as Sheaf did was destroyed. It now stays, or is moved to `DIR/FILE.displaced-…`, except where a network file system replaces an image.
- In a folder that turned read-only or kept failing, calls waited without limit. They are now refused, after a roll call. A run's directory has the new slot `CALL.refused`.
- A flat writer that had been replaced could write into a file that was its user's by then, and a backup could hold a torn `DIR/FILE`.
- `DIR/FILE` stayed behind the newest checkpoint after a killed `sheaf rm`, in a copy of the folder, and after a read through MPI-IO. After a purge it
  could stand beside an older list of arrays. `sheaf import` now adopts a symbolic link, and `SHEAF_FILES` refuses to read past a replaced flat file.
- A list of pieces could be crafted to pass for another, which hid an overlap or moved the wrong bytes. Fingerprints now have a random key.
- Small saves over an image that hundreds of nodes had gathered made it unreadable, and took nodes and servers past their
  limits on memory. A manifest now grows only with what has changed.
- Under `SHEAF_PATHS`, a close could commit after a failed sync or resize, never synced MPICH's nonblocking writes, and under OMPIO hung
  while another file had a request. Each rank now syncs a descriptor of its own.
- Under `SHEAF_PATHS`, a draft was committed without a write that was interrupted, was cut at 2 GiB, was dropped by MPI, or had failed on another handle.
- Under `SHEAF_PATHS`, a draft was committed without a write that MPICH had dropped because it could not read the gaps between its pieces.
- MPICH jobs that shared a name server could commit a dead job's bytes. Such a server is no longer used: set `SHEAF_EVERY_RANK=1`.
- A job without a name service lost a closed write to an ordinary path, and read old bytes of a stored file. Only some of its ranks can no longer
  open a stored file for writing, unless `SHEAF_EVERY_RANK=1` is set. Threads could give a job two names.
- A failed close through MPI-IO did not reach the program's error handler if `TMPDIR` was missing, so the job went on as if it had saved.
- `SHEAF_EVERY_RANK=1` on only some ranks corrupted the program's own first collective call.
- Under `SHEAF_PATHS`, a close in a rootless container gave the file to a subordinate user.
- A read-only open did not find a stored file that its job had created and not yet synced.
- A statically linked PnetCDF reported a stored file, or a new one that was still open, as missing. After its `NC_EEXIST`, the program's own `unlink` did nothing.
- On a stored file, a program with a fatal error handler for files was aborted if `ncmpi_open` found no file or `NC_NOCLOBBER` found one, and by a static PnetCDF's first `ncmpi_create`.
- What a rank had written and closed through a handle that was left to MPI stayed in another rank's draft. Its close now commits that draft.
- Through MPI-IO, PnetCDF's `NC_CLOBBER` could remove a local file, and `MPI_Finalize` dropped what had been synced.

## Fixed: hangs, crashes and refusals

- If servers shared a failure domain, `sheaf status` read one manifest at a time, and with many checkpoints said that redundancy is unknown.
- A call in a folder could be refused as unavailable if empty directories were tidied away twice while its process was held up. They are now made again at once.
- The embedded catalog panicked if its file had been cut short. It now says how to recover.
- An etcd leader that commits nothing for 8 s, as with a wrong MTU, is paused for 4 s so that another is elected.
- Beside a busy catalog, the last servers of the cluster file freed nothing.
- A file that is open in `sheaf mount` follows a repair within seconds, whether or not it is being read.
- A stored file that is open follows the cluster file. It used to fail once its servers had moved, or had been put into racks.
- After an edit of the cluster file, a process's open files still share their links. A cluster file that hangs costs a process one thread, and one wait of 1 s.
- A maintenance server steps aside if a quorum has another list of servers, so one old cluster file no longer holds up a retirement.
- Reading from hundreds of open stored files no longer passes the memory limit. A process keeps the indexes of only those that it has read last.
- A save after hours without one no longer kills a program that traps floating-point underflow.
- A shortage of descriptors at rank 0's first open no longer breaks the shared file pointer and atomic mode for all later files.
- A passing fault at a process's first use of a stored file no longer fails all its later opens.
- In a tight folder, one passing fault after a crash could give the next save `SHEAF_NO_SPACE`.
- Under `SHEAF_PATHS`, ranks that synced their own handles of one file at once could hang ceph-fuse. So could two exports that overtook a third.
  The hidden notes in `sheaf-incomplete/` now have a random part in their names.
- With a sparse flat file of many tiny pieces, `sheaf verify`, `sheaf rm --after` and a save after `touch` took minutes.
- `sheaf import` died of `SIGBUS` if its input shrank. It now says so, and exits with 1.
- `sheaf ls` crashed on a checkpoint whose date is past the year 9999.
- The error for a number that is older than a file's recorded history no longer says that it was reclaimed.
- A long save gives up after 40 s on a server that does not confirm its parts while its disk is idle.
- Six jobs that crawled, or waited for hung disks, could hold all of an aggregator's turns against another job's large call. They now give up turns to a job that has none.
- An aggregator keeps no more links to nodes than it has memory for, which is about 6,300 with 256 MB.
- Dozens of busy jobs could keep the claim from a distant one. A change that has lost for 5 s, and to 256 others, now claims a turn out of order.
- A few busy jobs could starve one that is 300 ms from the catalog. A claim now says how long to wait for it, up to 3 s.
- Busy jobs could keep a distant job's changes out of the catalog. That job now claims the next turn, under the new key `claim`, and the others wait up to 3 s for it.
- A firewall that began to reset connections just after two nodes had first connected ended their job.
- Under `SHEAF_PATHS`, a nonblocking collective call hung if only some ranks had found that a rival had saved the file.
- The MPI-IO layer keeps a reserve for its small allocations, so a full heap no longer aborts the job, unless more than 2 MiB of those are needed at one time.
- Under `SHEAF_PATHS`, a dynamic PnetCDF's `ncmpi_close` hung after one rank's independent write had failed, or a rival had saved the file.
- In a folder, a close beside a dead process of its job failed only after more than 30 s.
- One passing denial at a join in a folder failed one node's ranks, and left the others waiting.
- Running jobs could use up a full folder's reserve, so that `sheaf rm` failed. The reserve now has 80 files, and 16 are for `sheaf rm` alone.
- A flat save never returned if a directory took its file's name just before the commit.
- Opening more stored files than MPICH has communicators for is an error, and no longer aborts the job.
- The syncs of an open file in a folder no longer take quadratic space.
- The shared file pointer and atomic mode work when rank 0 has fewer descriptors than there are ranks.
- A nonblocking collective call survives a reset of its connection to rank 0.
- Ranks with different stores cannot open a file together. They used to fail at the close, or to hang.
- One rank can create a deleted stored file again while an unused handle of all ranks is still open.
- A thread can open a stored file while another closes it.
- Without a quorum of servers, an MPI-IO sync, change of size, close or `MPI_Finalize` is refused, and no longer waits for ever.
- The library aborted its host when an allocation failed. The call now gives the new status `SHEAF_NO_MEMORY` on all ranks (guide).
- Under `ulimit -v`, a new thread's heap could take the last of the room, and so abort the process. Near the limit, threads now share heaps.
- With more servers down, hung or rotted than parity covers, a read or a small save could wait for ever. It now gets its error within
  60 s, so that the job can fall back on the checkpoint before. A repair that mends nothing commits nothing.
- If rank 0 died in a save that had no quorum, after a restart of the catalog, the other ranks waited for one. They now get `SHEAF_PEER_LOST`.
- A server that returned with changes which the cluster had gone on without could keep a restarted catalog from being verified, and so stop all calls.
- An etcd member with a damaged disk, restarted again and again, kept the two healthy ones from starting after a power cut.
- A server whose disk hung held up every call. It now counts as paused.
- A read whose first try had waited for stalled disks could be refused after more than 60 s.
- With one of three servers dead and another very slow to sync, a save was refused only after 90 s or more.
- With too few servers, each repair gave an MPI-IO read all its time again, so that its error could take minutes.
- If some servers were full, a cut of less than 20 s could get a save refused with `SHEAF_NO_SPACE`, although others had room.
- With one server full and another only slow, a small cluster could refuse a save or a close with `SHEAF_NO_SPACE`.
- With one disk hung and another rotted, a read through the mount or MPI-IO could take two minutes to fail.
- After a flat close that had to write twice, Sheaf could take `DIR/FILE` for another program's, and refuse the next save.
- If a purge took a file from a close that was under way, the close called a whole checkpoint corrupt, and dropped its writes.
- The close of a flat file that several opens share could wait for itself for ever, after one failed read.
- On very slow disks, a save could rebuild the parts of a working server again and again. It now waits for that server.
- A job with a stopped rank held up other jobs' calls, and a cut shorter than `SHEAF_SILENCE` could lose a job.
- Reads that needed a paused server or a hung disk, and could not succeed, held up other jobs' calls.
- A job now survives reset or stuck connections, overlapping outages of under 20 s each, and a coordinator that is cut off
  from the catalog.
- With two servers in each failure domain and no domain to spare, one dead server stopped all saves.
- After a power cut, two of three etcd members waited for the third for ever. They now go on after 10 s. etcd has become a child of `sheaf catalog`.
- `sheaf up` could take a living etcd member for dead, and then fail with "ended as it started", or start it twice.
- A small cluster that waits for a server after a power cut now says in the servers' logs which one, and what to do.
- An aggregator went over its limit on memory when it read tiny pieces that hundreds of nodes had gathered.
- `sheaf down` on a copy of a cluster's folder stopped the original.
- Another user could stop `sheaf up` by making or locking its folder of ports.
- Thousands of silent connections to a port made saves fail.
- A job could not join if another user, or a forked child, held the name of a node's socket.
- A crafted description of a huge manifest aborted the program that read it.
- Under `SHEAF_PATHS`, a refused nonblocking collective call waited for the other ranks as it started. Its error now comes from the wait or test that ends it.
- With a static PnetCDF, `ncmpi_close` hung if one rank's handle for independent calls had failed. Those handles now count as a part of that close, as with a shared PnetCDF.
- `ncmpi_close` could succeed although a write in independent mode had failed in place, had been replaced, or had not reached the file's other hard links.
- Under `SHEAF_PATHS`, a failed write can now be repeated on a handle that has used the shared pointer, or has ended a split write.
- A program with about 2 MB of thread-local data, such as OpenMP's `threadprivate` arrays, crashed in `sheaf_join` or at its first stored file. The library's threads no longer heed `RUST_MIN_STACK`.
- `sheaf mount` inside its own folder hung, and could not be killed. It is now refused.
- Serial programs that one batch script started together made each other's joins fail.
- `sheaf run` and `sheaf mount` died of SIGHUP under `nohup`.
- A forked Python child hung as it exited, if its parent had a job or an open file.
- At the user's limit on threads, a save ended the job.
- A `SHEAF_INTERFACE` that matched nothing on one node gave the ranks different statuses from the join.
- One save could put only 384 GiB on a server.
- A power cut just as the embedded catalog's file grew could leave it in need of `sheaf recover`.
- On a full disk the embedded catalog stopped, and `sheaf rm` with it. Saves that came faster than reclaiming failed.
- A folder with room for just one more checkpoint than it keeps stayed full for good if one expiry was missed.
- A damaged record that a dead job had left in `.sheaf` stopped all saves of its file.
- A job that went over its quota while it ran waited for ever in its next call. That call now gives `SHEAF_NO_SPACE`, and one rank can still read.
- In a folder, one file that kept giving `EIO` stopped saves, `ls` and restarts from other checkpoints. It now counts as damaged.
- One file of a folder that was closed to a user made `sheaf ls`, and read-only restarts from other files, fail.
- One purged data file of the newest checkpoint made every open for writing through MPI-IO fail, also one that would have emptied the file.
- Under `SHEAF_PATHS`, a C++ error handler that threw from `MPI_File_open` aborted the job.
- `ncmpi_inq_file_format` after `MPI_Finalize` aborted the job.
- Under `SHEAF_PATHS`, a symbolic link to a path of over 255 bytes aborted Open MPI.
- Under `SHEAF_PATHS` and `MPI_THREAD_MULTIPLE`, a thousand open files used up MPICH's communicators.
- Under `SHEAF_PATHS`, a failed write also failed the next save, if its handle was still open. Emptying the file now makes a fresh start.
- Closing a file through MPI-IO in an exit handler crashed.
- A catalog that had gone back to the middle of a finished call could declare its job lost 30 s later.
- Under `SHEAF_PATHS`, when hundreds of ranks each opened one file, some gave up after ten minutes although their queue was moving.
- Under `SHEAF_PATHS`, three errors in a row as a process released its lock on a file made the job wait ten minutes for it.
- Under `SHEAF_PATHS`, `find -empty -delete` made a running job's next write or sync fail, and hid a dead job's draft from the next open.
- Under `SHEAF_PATHS`, `ncmpi_open` of a file that existed only as a dead job's draft did not name that draft.
- Under `SHEAF_PATHS`, the only job that closed a file could get `MPI_ERR_FILE_IN_USE`, after another had begun to write it and died.
- Under `SHEAF_PATHS`, Open MPI hung if the ranks opened one file together by different hard links.
- Jobs hung after etcd was replaced, or if the catalog had forgotten them.
- MPI-IO went over the limit on memory. A rank's files now share one buffer of 1 MiB. `sheaf bench` fails if a limit is
  passed, and the library no longer remaps its own code to look smaller.
- `sheaf export` of the newest checkpoint failed if a busy job made that expire meanwhile.
- Each commit set off maintenance of everything stored.
- An aggregator keeps its memory limit with hundreds of readers, and with thousands of nodes. It may answer a task with the new error `Busy`.
- An etcd member whose record of the catalog's head has rotted replaces its own database.
- A job that computes for long is not forgotten for having read large attributes, when the catalog is short of room.
- A call whose outcome keeps losing races in the catalog keeps its lease.
- Beside a dead aggregator, neither one reset connection nor a stall of the job's nodes fails a call.
- Servers that have all lost their copies of the catalog no longer keep each other from catching up.
- A firewall that rejects for a few seconds while a node attaches to its job no longer fails the join.
- Without a quorum, a slow moment at rank 0's node delays a refusal less. It can still come after 60 s, by as long as that node was slow.
- A server keeps its memory limit with a full catalog, also through a recovery, and while it repairs a file with many checkpoints.
- An etcd member that was replaced at another address stopped the catalog for good.
- A guest's job in a rootless container locked a group out of its folder. It is refused now, unless the folder passes on its group.
- `sheaf recover` refused a catalog that was slow to answer the servers.
- `sheaf ls` failed if the folder held a very long path, and a name that is not UTF-8 was never deleted from the trash.
- A folder that was missing or full for a moment on one node split the join.
- An independent write to a `sheaf:` file failed if the catalog was away for about 40 s. It now waits.
