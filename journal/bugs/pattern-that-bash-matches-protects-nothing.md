# A pattern that bash matches protected nothing

**Showed.** Under `SHEAF_PATHS='rst_{01..03}.nc'` or `'**.nc'`, a crash tore the file, and nothing had been said. So it was with `[[:xdigit:]]`, `@(a|b)`, a lone `[`,
a list in braces after other braces, and `..` after a wildcard. `SHEAF_FILES` had the same gaps.

**Found by.** A tester of the public interfaces.

**Cause.** Patterns were rewritten for the crate `glob`, which has another syntax. One that it rejected was dropped in silence.

**Fix.** `crates/paths/src/pattern.rs` reads bash's syntax itself, and every text is a pattern, so none is dropped. A range is matched, and not expanded.
To refuse what `glob` rejects would miss what it reads otherwise, such as a range. The C library's `fnmatch` has neither ranges nor `**`, and depends on the program's locale.

**Test.** `paths/shell_pattern_protects_nothing_in_silence`, and a unit test that compares some thirty patterns with bash.

**Cost.** None. One dependency is gone.
