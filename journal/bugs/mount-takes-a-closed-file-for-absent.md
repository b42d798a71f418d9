# The mount took a closed file for one that does not exist

**Showed.** The mount's user could not read `ocean.sheaf`. An open of `ocean` gave `ENOENT`, so a model might start cold.

**Found by.** The recorded check.

**Cause.** The list of files leaves out one that is closed, and a lookup believed that list.

**Fix.** Before it says that there is no such file, a lookup asks for it by name, and gives `EIO` if that is denied. A plain directory that is closed was [a twin](mount-takes-a-closed-directory-for-absent.md).

**Test.** `interfaces/mount_takes_a_closed_file_for_absent`.

**Cost.** One more question to the store for a name that is missing.
