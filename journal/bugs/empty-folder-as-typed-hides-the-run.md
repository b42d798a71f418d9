# A model starts cold once `mkdir -p` has made a `SHEAF_STORE` with a quoted `~` or a carriage return

**Showed.** A job saved with `SHEAF_STORE="~/run"`. After `mkdir -p "$SHEAF_STORE"`, a restart with the same setting got `SHEAF_NOT_COMMITTED`. The guide says that a path which exists as typed is taken so, but nothing warns that both exist.

**Found by.** A tester of the operator's tools.

**Promise.** Row 102, and that a model never starts cold by mistake.

**Cause.** `variables::path` (crates/net/src/os/variables.rs:156) prefers the literal path, even if that is empty and the tidied one has checkpoints.

**Fix.** Of the two spellings, the one that jobs have used counts. If they have used both, the setting is refused, and the message names both.

**Test.** `interfaces/empty_folder_as_typed_hides_the_run`.
