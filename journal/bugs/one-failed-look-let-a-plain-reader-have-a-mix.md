# One failed look let a plain reader have a mix

**Showed.** After a crash, one `EIO` in the guard's own calls let the restart read the mix.

**Found by.** A tester, which was a language model.

**Cause.** An error counted as the absence of anything of Sheaf's.

**Fix.** The guard tries each look three times, and then refuses.

**Test.** `paths/one_failed_look_lets_a_plain_reader_have_a_mix`.

**Cost.** A flat file whose newest checkpoint is damaged or closed cannot be read by a rank until that is mended.
