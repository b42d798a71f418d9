# `sheaf import` took a mistyped input for the name

**Showed.** `sheaf import oceen.bin ocean`, beside an ordinary file `ocean`, stored that file as `oceen.bin` and succeeded.

**Cause.** Import takes its arguments in either order, so that those of an export undo it.

**Fix.** It refuses the reverse order if the store has a file named like the second argument, or if that is in the store's folder. Otherwise
the command cannot be told from a right one in the reverse order, which programs may rely on. It is carried out, with a warning.

**Test.** `interfaces/import_swaps_a_mistyped_input`.

**Cost.** One more look at the store, in the reverse order only.
