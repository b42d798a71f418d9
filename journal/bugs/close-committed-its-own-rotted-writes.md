# A close on servers committed its own rotted writes

**Showed.** A job wrote a new file and synced it. A few bits rotted on one server while the file was open. The close succeeded, one other server was lost, and the file read as `SHEAF_CORRUPT`.

**Found by.** A developer, who took the simulator's excuse for rot away.

**Cause.** A close read only [what the draft had inherited](partial-save-on-servers-inherited-rot.md). What the draft had written, perhaps hours before, got a sample.

**Fix.** The servers read every part of the draft against its checksums before the close commits it. A damaged part is rebuilt, or the close is refused.

**Test.** `stored/close_commits_its_own_rotted_writes`, and `--scenario inherited-rot`.

**Cost.** Every close that commits on servers reads the whole file with its parity, on the servers' own disks, and waits for the slowest. With 256 MiB in the page cache, open to close takes 0.44 s in place of 0.35 ([measured](../cost-of-fixes.md#after-the-last-fixes)).
A partial save pays the same for what it inherits.
