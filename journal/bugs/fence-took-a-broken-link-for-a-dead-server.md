# A fence took a broken link for a dead server

**Showed.** A server wrote a replaced aggregator's stripe 1.1 s after the fence, when the task had been granted again. No reader could see those bytes.

**Found by.** The simulator, on fresh seeds at 58ee616e: `racks` 7302876.

**Cause.** The coordinator sent the fence once, and any error ended its wait for that server. Its link was from before the server's restart, and broke.
The server was up, had a fresh fence lease, and had a write waiting for its hung disk. A reset or a firewall that refuses connections would do the same.
A twin was in the server. It checked the fence before it made the file or read the old stripe, and wrote however long those had hung.

**Fix.** The fence is sent until it is answered, or the lease is over. To take a refused dial for a stopped server would be quicker, but a firewall gives the same error.
The server checks again just before each stripe. A write that hangs inside the kernel cannot be called back. Its object is removed when it returns, as before.

**Test.** `crates/store/tests/store/fencing.rs`, and `after_a_disk_has_hung_in_making_its_file_a_write_is_made_only_if_it_is_not_fenced`.

**Cost.** While a server's process is dead, a task that has failed is granted again 2 s later. A silent server always cost that. Each stripe takes one more look at the fences in memory.
