# A job's going back deleted a pin that it could not read

**Showed.** While the description of a checkpoint that was pinned by hand gave `EIO`, `sheaf_go_back` removed it.

**Found by.** A tester, which was a language model.

**Cause.** The search for later pins looked only at the descriptions that could be read.

**Fix.** A job is refused unless each later description has been read, or is proven damaged. A person's `sheaf rm --after` may still remove it, since that is the way past a bad sector.

**Test.** `folder/going_back_deletes_a_pin_that_it_cannot_read`.

**Cost.** None.
