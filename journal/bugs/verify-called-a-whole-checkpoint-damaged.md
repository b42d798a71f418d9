# `sheaf verify` called a whole checkpoint damaged

**Showed.** "ocean is damaged: the newest checkpoint that is whole is 1", while 2 was whole. It took two servers that were down, a cluster file that lacked some,
no right to read, or a stale file handle. `sheaf rm --after 1` then removed a good checkpoint.

**Found by.** A tester who looked for twins of earlier bugs.

**Cause.** The command took any error in reading a checkpoint for damage, whatever its status. It said "damaged" also of a file that only had a server down.

**Fix.** Only `CORRUPT` is damage (`summary` in `crates/cli/src/verify.rs`). Any other error gives "could not be checked", with its cause.
A checkpoint is named as the newest whole one only if all above it are known to be damaged. The command fails in each case, as before.

**Test.** `servers/verify_calls_a_whole_checkpoint_damaged`, `folder/verify_calls_a_closed_checkpoint_damaged`, and the tests beside the code.

**Cost.** None: only the message differs.
