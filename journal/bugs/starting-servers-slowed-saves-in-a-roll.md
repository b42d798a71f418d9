# Starting servers slowed saves during a rolling restart

**Found by** the simulator. After [each start came to take its number](../one-server-for-each-number.md), 18 to 26 of the 300 seeds of `timed-roll` had a call
of over 30 s, against 7 to 10 before. Seed 17 of `rolling-restart` took 104 s of the 90 allowed.

**Cause.** Each record of a server's copy of the catalog grew by 18 bytes for every server, and every start now rewrites the copy. A start read both files with all their
changes, and then the newer one again for that rewrite. On a slow disk the stripes wait behind that, and in an endless roll a wide group nearly always has a server that has just started.
Of 16 late seeds that were replayed, 15 had 24 servers, and none had a commit refused for a server's tenure.

**Fix.** A start reads only the first record of the older file, and keeps a copy of up to 1 MiB in memory for its first rewrite. Who may confirm is unchanged.

| option | late seeds of 300 |
| --- | --- |
| no change | 18 |
| **read less at the start** | 8 |
| that, and append only the boots and tenures that have changed | 2, in a rough trial. It lost because it changes the stored format |

**Tests.** Those two scenarios, and two tests in `crates/server/src/copy_files.rs`.

**Cost.** The memory for that copy, from a server's start until its first rewrite. A larger copy is still read twice.
