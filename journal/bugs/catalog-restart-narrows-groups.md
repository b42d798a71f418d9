# A restart of the catalog left a checkpoint twice as large

**Showed.** The catalog was away for 8 s in a long save. That checkpoint took up to 2.01 times its size, not 1.13, and the next save got `SHEAF_NO_SPACE`.

**Found by.** A tester of saves at their real length.

**Cause.** A writer never again used a server that had refused it for being out of touch, unless no group was possible at all. So it went on with two servers.

**A first fix was not enough.** It sent stripes again when more servers refused than a group can do without. CI then saw 1.49 times the size, and so did 5 of 12 runs
on four cores, with the catalog away for 6 to 17 s. Refusals come one by one, so the first two servers were still left out, as was any whose time ran out just before the
catalog's return. Every group on its way then lacked a server and was written again. The stripes of its first try stayed in the object, and they were most of the excess.

**Fix.** A writer no longer guesses from the number or the age of refusals. It asks the other servers, with a write of no bytes. A server is left out only if it still refuses
3 s after another was in touch. If none is, the stripe is sent again, and in the end the writer fails, which frees its room (`core/hedge/out_of_touch.rs`).
Nor is a group given up while a hedge of another stripe holds the spare server that it needs (`core/hedge/write.rs`).

**Test.** `servers/catalog_restart_swells_a_checkpoint_and_stops_later_saves`, the tests of those two files, and `store/tests/store/catalog_away.rs`, which tries 190 timings.

**Cost.** If more servers are cut off from the catalog for good than a group can spare, a writer waits 8 s for them, and not 4, and tries them again every 16 s.

**Not covered.** When two servers really are lost or cut off, the groups that are on their way are still written again, and their first tries keep their room.
