# `sheaf.torch` gave two entries the values of one

**Showed.** `best = last = {...}` resumed with the last values in both.

**Found by.** A tester, which was a language model.

**Cause.** Containers were filled in place, once for each name.

**Fix.** The load notes all that it changes in place. For a second, different value it makes a new dictionary or list, and refuses any other object.

**Test.** `bindings/tests/torch_states.py`, and `interfaces/torch_resume_gives_two_entries_the_values_of_one`.

**Cost.** None.
