# `sheaf up` that is killed while it formats never starts again

**Showed.** If `sheaf up` was killed while it formatted a replacement for a lost catalog, each later one failed until the catalog's folders were removed.

**Found by.** A tester.

**Cause.** A half-made folder without a stamp counted as one that is left.

**Fix.** A member's folder that has only what formatting makes before the stamp counts as lost. Those files are renamed to `*.old-*`, and it is formatted again.

**Test.** `servers/up_that_is_killed_while_it_formats_never_starts_again`.

**Cost.** The renamed files stay until someone removes them. An embedded catalog that has lost only its stamp is treated likewise, and then needs `sheaf recover`.
