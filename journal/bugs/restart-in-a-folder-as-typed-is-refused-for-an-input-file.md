# Restart in a folder as typed is refused for an input file

**Showed.** A run that has saved in a SHEAF_STORE as typed (a quoted ~, a carriage return) is refused its restart once the tidied folder holds any file, though
only one has checkpoints. That breaks promises 32 and 102.

**Found by.** A tester of the fixes. One of those brought it in.

**Cause.** `is_in_use` in crates/net/src/os/variables.rs counts any entry, not only Sheaf's.

**Fix.** Only Sheaf's own names show that jobs have used a folder.

**Test.** `interfaces/restart_in_a_folder_as_typed_is_refused_for_an_input_file`.
