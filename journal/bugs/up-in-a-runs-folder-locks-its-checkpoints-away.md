# After `sheaf up` or `sheaf init` on a run's folder, or a flat save named `cluster.toml`, its restarts are refused

**Showed.** Each command succeeded. Every join then got `SHEAF_INVALID`, with the advice to use `SHEAF_CLUSTER`, where the model would start from nothing. Removing `cluster.toml` mends it.

**Found by.** A tester of the operator's tools.

**Promise.** Row 9.

**Cause.** `write_site` (crates/local/src/cluster.rs:164) and `file_path` (crates/core/src/folder/names.rs) allow what `PathMeaning` (crates/net/src/os/path_meaning.rs) later refuses.

**Fix.** `sheaf up` and `sheaf init` refuse a folder to which jobs have saved, and a flat save refuses the name `cluster.toml`.

**Test.** `folder/up_in_a_runs_folder_locks_its_checkpoints_away`.
