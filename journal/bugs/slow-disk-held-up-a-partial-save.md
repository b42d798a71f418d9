# One slow disk held up every partial save

**Showed.** One of three servers read 8 MiB/s. A save of 4 KB over a file of 1 GiB took 86 s, and 2 s if that server was dead.

**Found by.** A tester, of the fix that has servers read what a save inherits.

**Cause.** The save waited for every server's reading, for up to 4,000 s.

**Fix.** The last server gets three times as long again as the others took, and 20 s at least. Its parts are then rebuilt beside its reading, as they are beside a late seal,
and whichever succeeds first counts. That save now takes 23 s.

**Test.** `servers/one_slow_disk_holds_up_a_partial_save`; `a_reading_is_hedged_late_and_only_if_the_others_can_hold_a_group`.

**Cost.** Such a rebuild takes room, and in a small cluster makes groups narrower, as the server's death would. More slow servers than parity covers are still waited for.
