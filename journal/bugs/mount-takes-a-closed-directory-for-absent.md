# The mount took the files in a closed directory for ones that do not exist

**Showed.** The mount's user could not list `a`. An open of `a/sea` gave `ENOENT`. So did one of `d/sea`, whose own directory was closed, if `d` had no other file.

**Found by.** The fix of [its twin](mount-takes-a-closed-file-for-absent.md), which left it.

**Cause.** A directory was there only if a file below it was listed, so the lookup never came to the file.

**Fix.** A lookup also finds a directory in which anything is closed, and a file that can be read although it cannot be listed. Listings still leave both out.

**Test.** `interfaces/mount_takes_a_closed_directory_for_absent`.

**Cost.** A lookup of a missing name lists that name, and what is below it. Not measured.
