# An import rounded large integers

**Showed.** A list of arrays had the attribute `[2^63 + 12345, 2^53 + 1]`. The import succeeded, and both came back as rounded reals.

**Found by.** A tester who followed earlier testers' leads.

**Cause.** A list that was not all of `int64` was read as reals, whatever that lost.

**Fix.** The reader looks at each number as it was written. An integer that a `float64` would change fails the import, which names the attribute.
Asking the parsed value lost, since the parser itself rounds an integer above 2^64.

**Test.** `interfaces/import_rounds_a_large_integer_attribute`, and `an_integer_is_kept_or_refused_and_never_rounded` beside the code.

**Cost.** An attribute's text is parsed twice. Saves and loads do not read it.
