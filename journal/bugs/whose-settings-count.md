# `SHEAF_COMPRESS` was ignored, or taken from the wrong rank

**Showed.** Python's `sheaf.save` did not compress under `SHEAF_COMPRESS=on`. And if two ranks of a node differed in it, the first to join decided.

**Found by.** Testers of the clients and of the recorded check.

**Cause.** Python's job of one took the default settings. The coordinator took those of the rank that led its node.

**Fix.** `Settings::alone_at` reads the same variables as any join. A rank greets its leader with its `SHEAF_COMPRESS` and `SHEAF_DOMAINS`, and the root uses rank 0's.
Refusing ranks that differ lost, since the guide says that rank 0's counts.

**Test.** `interfaces/python_save_ignores_sheaf_compress`, `interfaces/first_rank_to_join_decides_on_compression`.

**Cost.** The message `Greet` has changed. A setting that makes no sense now fails `sheaf.save` and `sheaf.load` too.
