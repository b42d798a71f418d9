# Another user could stop `sheaf up` through the folder of ports

**Showed.** A stranger who made `/tmp/sheaf-ports-UID` first made `sheaf up` fail. One who locked it made it hang.

**Found by.** The outside review.

**Cause.** The folder was used whoever owned it, and anybody could open it.

**Fix.** It gets mode 0700. If it is another user's, or a link, the ports are chosen without claims.

**Test.** `interfaces/stranger_takes_the_folder_of_ports`.

**Cost.** Without claims, a new cluster may take the ports of one that is down.
