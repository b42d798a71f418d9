# On servers, `sheaf rm --after` deleted the only whole checkpoint

**Found by.** Reading, while fixing [its twin in a folder](going-back-to-a-rotten-checkpoint.md).

**Showed.** Checkpoint 1 had rotted beyond parity. `sheaf rm f --after 1` succeeded, and nothing readable was left.

**Cause.** The command looked only at the catalog.

**Fix.** It first verifies that checkpoint, as `sheaf verify` does, and removes nothing if any of it cannot be read. Damage that parity covers does not stop it.

**Test.** `servers/going_back_deletes_the_only_whole_checkpoint`.

**Cost.** The servers read the whole checkpoint, and enough of them must be up for that. Not measured.
