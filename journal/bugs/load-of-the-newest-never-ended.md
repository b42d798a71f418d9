# A load of the newest never returned beside a job that kept saving

**Showed.** A slow reader of a folder had not returned after 75 s and 288 saves.

**Found by.** A tester.

**Cause.** The load began again whenever its checkpoint had expired, without a limit, in Rust and in Python.

**Fix.** It gives `SHEAF_EXPIRED` after five tries.

**Test.** `folder/load_of_the_newest_never_ends_beside_a_saver`.

**Cost.** A sixth try might have succeeded.
