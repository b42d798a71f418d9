# A restart of the catalog left a checkpoint twice as large

**Showed.** The catalog was away for 8 s in a long save. That checkpoint took up to 2.01 times its size, not 1.13, and the next save got `SHEAF_NO_SPACE`.

**Found by.** A tester of saves at their real length.

**Cause.** A writer never again used a server that had refused it for being out of touch, unless no group was possible at all. So it went on with two servers.

**Fix.** When more servers refuse than a group can do without, their stripes are sent to them again. A writer that most servers refuse fails, and does not
narrow. No server is left out for more than 16 s (`core/hedge/out_of_touch.rs`).

**Test.** `servers/catalog_restart_swells_a_checkpoint_and_stops_later_saves`, and the tests of that file.

**Cost.** If several servers are cut off from the catalog for good, a writer waits 8 s for them, and not 4, and tries them again every 16 s.
