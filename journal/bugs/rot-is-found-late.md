# A long read finds rot only when it comes to it (open)

**Showed.** The last 8 MiB of a file had rotted on all servers, whose disks were slow. The read had no outcome after 61 s, and gave `SHEAF_CORRUPT` only once it came to them.

**Found by.** The review.

**Cause.** A disk shows rot only in the block that is read.

**Fix.** None is possible. In whichever order a call reads, the rot may be in what it reads last. To refuse every call that takes over 60 s would refuse healthy ones.

**Test.** `outages/rot_at_the_end_of_a_long_read_is_found_late`, which is expected to fail.
