# A server's I/O error passes for damage

**Showed.** With one server empty, a single `EIO` on another made a read `CORRUPT`, so that `resume` would go back past a whole checkpoint.

**Found by.** A tester, which was a language model, by reading the code.

**Cause.** A server told its reader `Damaged` for `EIO`, as for a wrong checksum. It told `Missing` for any error in reading a leftover or an object that was set aside,
and also when its whole folder had gone out of reach.

**Fix.** `ServerError::Unreadable`, which a reader does not count as a loss. The server still marks the object, so repair rebuilds it.
An object is missing only while the folder's stamp is there.

**Test.** `servers/read_error_beside_an_empty_server_is_no_damage`, `servers/passing_read_errors_send_a_resume_back`, and two tests in `crates/server/tests/server/damage.rs`.

**Cost.** If bad sectors last on more servers than parity covers, a restart gets `UNAVAILABLE` after its wait, and a person must go back.
