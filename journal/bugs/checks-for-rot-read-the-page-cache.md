# In a folder, the checks for rot read the page cache

**Showed.** A checkpoint rotted on the disk while the kernel still had its pages. `sheaf verify` passed it, `sheaf rm --after` went back to it, and a partial save inherited it.
After a remount no checkpoint was whole.

**Found by.** A tester of the operator's commands.

**Cause.** Those checks read as any reader does. Only large aligned reads on ext4 and XFS go past the cache.

**Fix.** They have the kernel drop each file's pages before they open it (`Folder::uncached_reader`): data, indexes, manifests, and in `check_files` the description.
So does a restart that puts a flat file back. A save writes its own manifest and description, and a flat one its own image, so it needs no more.
Pages that have yet to be written stay, and are what the disk will get.

**Test.** `folder/verify_trusts_the_page_cache` and `folder/partial_save_inherits_rot_beneath_the_page_cache`, on ext4.

**Cost.** One more open for each file that is checked, and its bytes come from the disk, also for the next reader. Not measured. A full save checks nothing.
The kernel keeps pages that a program has mapped, and Sheaf cannot reach the cache of a file server, of ZFS or of a FUSE daemon.
