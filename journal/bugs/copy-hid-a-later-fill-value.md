# A copy of very many holes hid a later fill value

**Showed.** In a copy, cells that no save had held stayed zero after a save gave a `_FillValue`.

**Found by.** A tester, which was a language model.

**Cause.** A rank stores its smallest holes once it has a million, and only fills other than zero were noted as stored.

**Fix.** The ranks tell each other in which arrays they have stored holes, and those are noted with the value that they read as, zero too.

**Test.** `folder/copy_with_many_holes_hides_a_later_fill_value`.

**Cost.** Such a save is refused. Storing no hole at all would need a list of pieces without a bound.
