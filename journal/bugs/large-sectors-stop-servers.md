# Large sectors stop servers

**Showed.** On XFS with sectors of 16 KiB, every server ended as it started.

**Found by.** A tester.

**Promise.** Row 151.

**Cause.** A server's direct transfers are aligned to 4 KiB.

**Fix.** A server asks `statx` what alignment its disk needs. If that is more, it writes synchronously through the page cache, as it does where there is no direct I/O.
Aligning to the sector would change what is stored, and a folder could then not be moved between disks.

**Cost.** Such a disk is slower than with direct I/O.

**Test.** `servers/large_sectors_stop_servers`.
