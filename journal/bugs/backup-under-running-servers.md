# Running servers wrote over a backup that was put back

**Showed.** A backup was copied into the servers' folders with `cp -a` before they were stopped, while another file went on being saved. After the
rest of the recipe, its checkpoint was neither kept nor set aside. The copy's source was unharmed. After only one save, `sheaf recover` instead found
every copy of the catalog damaged. The guide says that no order of the steps deletes the backup.

**Found by.** A tester of the operator's tools.

**Cause.** A server notices a replaced folder only by the inode of `lock` (`OsDisk::folder`, crates/server/src/disk/os.rs), which `cp` keeps.
`CopyFiles::store` (crates/server/src/copy_files.rs) appends without looking at what the file has. When the server does read it, it takes the backup's
copy for damage, and `reason_to_keep` sets nothing aside for a server that is running.

**Fix.** Before a server writes its copy, it checks that both files still begin as it left them. If either has another whole record, it sets both aside, with the objects that they name, which may
have yet to arrive. Objects may also come first, so it sets all aside before it deletes one that it has not stored (`crates/server/src/put_back.rs`).

**What remains.** A file that `cp` and the server write in the same instant is spoilt, and the other servers' copies must do.

**With over 131,072 objects** a server evicts some from memory, and at first could then not tell which it had stored. It now keeps a fingerprint of each (`Objects::is_own`).

**Test.** `servers/backup_put_back_before_the_stop_is_overwritten`, and three in `crates/server/tests/server/aside.rs`.

**Cost.** Three `stat` calls for each update of the copy. About 15 bytes of memory for each object, by estimate, so ten million take 150 of a server's 512 MB.
