# A name that is not UTF-8 stayed in the trash

**Showed.** What a user had put in a checkpoint under such a name was never deleted.

**Found by.** A tester.

**Cause.** Paths are text, so the listing gave another name, whose removal found nothing.

**Fix.** If a directory is not empty after its removal, such names in it are changed before the second try.

**Test.** `folder/name_that_is_not_utf8_stays_in_the_trash`.

**Cost.** None.
