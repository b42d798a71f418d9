# A crawling server draws out a save that needs it

**Showed.** One of three servers is dead, and each frame and disk call of another takes up to 1 to 3 s. In 78 of 400 seeds of `dead-and-crawling` a save ended late,
mostly with `SHEAF_UNAVAILABLE`, after up to 444 s. Random faults seldom come to this: seed 230099 of `jobs` was one in about 35,000.
In seed 3104195 of `drafts` a close needed such a server beside a full one and one without the catalog. Each of its two tries waited over 20 s for a round of reclaiming, and it was refused after 73 s.
In seed 861 of `old-racks` at 47286a63 no server was dead, but the slow one was the whole of one of the two failure domains. A save was refused after 75.6 s.

**Found by.** The simulator.

**Cause.** The server's answers from the catalog often take longer than the 2 s for which they permit writes, so it takes some writes and refuses others.
A task that gets through is progress, and starts the 24 s again. The opening, each try and the record of the refusal take 8 to 30 s each.
The coordinator does not count the server as out, since it answers probes.

**Fix.** The coordinator times its probes, and [counts a server that crawls as out](../refusal-clock.md). Earlier tries had not worked. [Leaving out a last try](last-try-after-a-slow-start.md) is in the numbers above. Starting the clock after an opening of 6 s, and not of 12,
left 69 of the 400 late, and would let a short cut refuse a call.

Two more were tried on a later build, on which 73 of the 400 were late. A server whose permission had come too late refused all writes until the catalog answered it within 0.5 s: then 140 were late.
A permission that lasts 22 s left 9 late, but is unsafe, unless every fence waits that long for a server that is away.

**Test.** The scenario `dead-and-crawling`, of which a fifth of the seeds used to fail.
