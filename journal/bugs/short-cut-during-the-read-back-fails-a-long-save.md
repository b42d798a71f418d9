# A short cut during the read-back fails a long save

**Showed.** The network was away for 10 s while the servers read a save back. On disks of the size that the guide asks for, the save got `SHEAF_NO_SPACE`. With more room, all of it was written and read again.

**Promise.** Rows 19, 24 and 135.

**Found by.** A tester of the fixes for long saves and of the read-back.

**Cause.** A silent link makes `Inquiry::ask` count all the sealed parts of that server as lacking. The whole save is then written again while those parts keep their room.

**Fix.** If fewer than half of the servers answer, a question waits for as long as a cut may last, and is put again (`coordinator/late_seal/cuts.rs`).
That goes for seals and confirmations too. If only a few servers are cut off, their parts are rebuilt as before.

**Cost.** After a cut, a server that had not answered reads all its parts again.

**Test.** `servers/short_cut_during_the_read_back_fails_a_long_save`.
