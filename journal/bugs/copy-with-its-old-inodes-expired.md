# A copy that got its old inode numbers expired

**Showed.** On a file system without times of birth, a checkpoint was restored from a backup, got the same inode numbers as before, and was deleted by later saves.

**Found by.** It was a limit in the guide, which a tester, a language model, ranked as a loss.

**Cause.** Those numbers were all that told its directory from a later one.

**Fix.** There, a description also has a digest of its directory's file handle, which includes the generation of the inode. That is done on NFS, ext4 and XFS, whose handles are the same for all clients. Those of FUSE are not.

**Test.** `folder/restored_run_gets_its_old_inodes_and_expires`, on ext4. NFS could not be run here.

**Cost.** Three more calls for each look at a checkpoint, on such a file system only. If two exports of one NFS server give other handles, checkpoints that were saved through one count as pinned through the other.
