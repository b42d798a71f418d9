# Closes that added up passed for a whole save

**Showed.** In 456 of 2,631 histories of saves and kills, the restart read a mix of two saves, or its refusal named no whole one.

**Found by.** A tester, which was a language model.

**Cause.** A file counted as whole once its job's closes had together rewritten the previous save. A save that gains a field, writes one twice or leaves one alone puts that sum out of step.

**Fix.** Closes are never added up. See [the design](../the-mark.md).

**Test.** `stored/every_style_of_save_survives_every_kill`, `stored/save_that_begins_by_adding_a_field_gives_a_mix` and `stored/save_that_writes_a_field_twice_passes_for_whole`.

**Cost.** A model that saves in several opens needs a person after every kill.
