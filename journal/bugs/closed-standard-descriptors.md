# What a model printed landed in its checkpoint

**Showed.** A model closed its standard output, and printed during a save in the background. Every save gave `SHEAF_OK`, and every load `SHEAF_CORRUPT`.
With standard error closed, Sheaf's own log went into one of its sockets, and the job hung.

**Found by.** A tester of the clients.

**Cause.** The kernel hands out the lowest free descriptor, so shared windows, sockets and files got 0, 1 and 2.

**Fix.** `net/src/standard_descriptors.rs`. A join and every call first put `/dev/null` on those that are closed. So does whatever makes a socket, a window, or a
file of a store or a draft, and that also moves its result above 2. The commands and servers get the same from Rust's start-up.

| option | why it lost |
| --- | --- |
| only move new descriptors | text can land before the move, and tokio makes descriptors of its own |
| only occupy as a call begins | a model can close one during a save in the background |
| a `/dev/null` that can be written, and is inherited | the program and its children would no longer find the descriptor closed |

**Test.** `interfaces/models_text_lands_in_a_committed_checkpoint`, `interfaces/log_to_a_closed_stderr_hangs_the_job`, and `net/tests/net/process.rs`.

**Cost.** One `poll` for each call and each open. A program that closes 1, calls Sheaf, and then opens a file no longer gets 1 for it.
