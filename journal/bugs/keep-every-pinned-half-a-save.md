# `SHEAF_KEEP_EVERY` pinned closes from the middle of a save

**Showed.** Five of nine kept checkpoints were mixes, and the whole saves beside them had expired.

**Found by.** A tester, which was a language model.

**Cause.** The pin went by the number alone.

**Fix.** A close in doubt is not pinned. The pin stays due, and goes to the version that is settled.

**Test.** `stored/keep_every_pins_half_a_save` and `stored/going_back_to_a_pinned_mix_restarts_from_it`.

**Cost.** A marked file gets one such pin for each job at most.
