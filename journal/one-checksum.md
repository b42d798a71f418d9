# One checksum for a byte on a server

## The problem

A server summed each byte of a write to check the wire, and again for the disk. It summed each byte of a read to check the disk, and again for
the wire. The aim was 5 GB/s for one server with 16 cores.

## The choice

A stripe's stored checksums are running ones, so the last is that of the whole stripe, which is also what the wire carries. The link now leaves a write
unchecked. The server sums it once, compares, and closes the link if it differs, as the link did. A read of a whole stripe is sent with its stored checksum.
That also covers the time between the two old sums, in which damage to memory would have gone unseen. Parts of stripes are still summed twice.

`disk_rate /dev/shm 512 4 1 16 THREADS`: one server and 16 links over loopback, with the client in the same process and on the same 16 cores. Nine rounds in
three runs, taken in turn. Processor seconds are those of a run, in which 6.4 GB are written and read, the client's included.

| | write and seal, GB/s | read | user seconds | system seconds |
| --- | --- | --- | --- | --- |
| twice, 4 threads | 5.3 (2.5-5.6) | 6.0 (5.9-6.4) | 5.5 | 24 |
| **once, 4 threads** | 5.5 (5.1-5.7) | 6.3 (6.1-6.5) | 4.1 | 25 |
| once, 16 threads | 5.9 (5.4-6.0) | 7.4 (7.2-7.7) | 4.6 | 26 |

So the aim was met already, and the second sum was about 4% of the work. The rest is nearly all the kernel's. A server keeps its 4 threads for links,
since four times as many gain a write 6%. No real network or disk of this speed was tried.

A first measurement gave 2.5 GB/s with any number of threads. The fault was the measure's own: it kept 8 requests in flight in all, and not on each link.
