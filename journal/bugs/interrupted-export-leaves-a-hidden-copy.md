# An interrupted export leaves a hidden copy

**Showed.** After Ctrl-C or `SIGTERM`, all that an export had copied stayed in a hidden file beside its target.

**Promise.** Rows 72 and 128.

**Found by.** A tester.

**Cause.** Only a destructor removed the unfinished file, and a signal runs none.

**Fix.** On `SIGHUP`, `SIGINT` or `SIGTERM`, `export_signals.rs` removes it, and then lets the signal end the process. A file without a name lost, since NFS has none.

**Still open.** `SIGKILL` or a power cut leaves the file.

**Test.** `interfaces/interrupted_export_leaves_a_hidden_copy`.
