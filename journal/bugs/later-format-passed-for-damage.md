# A later version's checkpoint passed for damaged

**Showed.** `resume` passed over a description of a later format, and the next save set it aside.

**Found by.** A tester, which was a language model.

**Cause.** Every error of decoding became `CORRUPT`, at five places.

**Fix.** `FormatError::status` decides for all of them, and gives `INVALID` for a later format. A save on top of such a checkpoint is refused too.

**Test.** `folder/resume_sets_aside_a_later_versions_checkpoint`.

**Cost.** None.
