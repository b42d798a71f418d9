# A paused server took a fenced write

**Showed.** A server that was paused between its check of the fence and the disk stored that stripe, and told the replaced writer that it had. No reader could see it.

**Found by.** The outside review.

**Cause.** The fence was checked only before the write.

**Fix.** It is checked after the write too. If the epoch is fenced by then, the open object is removed and the write is refused. The bytes still touch the disk for that moment. Nothing can prevent that, since no system call writes only if a lease holds.

**Test.** `a_write_that_is_fenced_while_its_server_is_paused_is_refused_and_removed`.

**Cost.** One more look at a table for each write; not measured. A write that outlasts the lease of 2 s waits for the catalog before it is answered.
