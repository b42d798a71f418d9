# Large sectors fail direct transfers in a folder

**Showed.** On XFS with sectors of 16 KiB, saves and reads failed with "Invalid argument".

**Promise.** Row 127.

**Found by.** A tester.

**Cause.** Direct transfers are aligned to 4 KiB.

**Fix.** A folder asks `statx` what alignment a file needs, and goes through the page cache if that is more. So do [servers](large-sectors-stop-servers.md).

**Test.** `folder/large_sectors_fail_direct_transfers`.
