# On ordinary paths, a fault parted a file's hard links for good

**Showed.** A copy took the file's name before the first write, and the folder's sync failed. The write and the close failed. No later save reached the file's other name.

**Found by.** A tester of the clients. Failing 3 or 12 calls in a row, at each of a save's 217, showed where.

**Cause.** The job's record did not know of the copy, so the close removed the draft, which was the original's last name there.

**Fix.** That close gives the original its name back. If it cannot, the draft stays in sight, [as after a crash](paths-crash-parts-links.md).

**Test.** `paths/failed_copy_parts_links`.

**Cost.** One more look at the close of a linked draft that was never changed. Not measured.

What a close that fails with writes made leaves under the other name is [as after a crash](paths-crash-parts-links.md).
