# Zeros that an earlier build had imported became the fill value

**Showed.** After an upgrade, a partial save turned the holes of an imported file into the array's `_FillValue`.

**Found by.** A tester, which was a language model.

**Cause.** Builds before 0.3 stored no history of cells, and that was taken for a history in which nothing is held.

**Fix.** A manifest without a history holds all its cells. A new one says so if it holds no range whole.

**Test.** `folder/zeros_that_an_earlier_build_imported_become_the_fill_value`.

**Cost.** A checkpoint of 0.3.0 that has no fill value and no whole array looks the same. If a later save adds a `_FillValue`, its unheld cells stay zero, as they were.
