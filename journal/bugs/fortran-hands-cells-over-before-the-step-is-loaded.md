# `add_fields` was handed its cells before the other variables were loaded

**Showed.** A model that names its time levels by the parity of `step` resumed with them exchanged.

**Found by.** A tester, which was a language model.

**Cause.** The copies were loaded and handed over first, so that `add_fields` could not undo the rest.

**Fix.** One step loads everything. The library hashes the other blocks before and after the hand-over, and loads again those that have changed. A map's padding is now skipped when a copy is handed over, since it may go to another variable than the one that was measured.

**Test.** `interfaces/fortran_add_fields_is_handed_cells_before_the_step_is_loaded`, and `chosen_levels` in `bindings/tests/copies.f90`.

**Cost.** A rank that has copies reads its lent arrays twice more from memory in a load. For 512 MB from a folder in memory, on a busy machine, that took the load from 0.14 to 0.18 s of processor time to 0.32 to 0.37, in three rounds.
