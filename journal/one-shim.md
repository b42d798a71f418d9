# One shim, and faults that must fire

About 30 preloaded libraries each hooked the system calls that Sheaf happened to use. The one for rot hooked only `pread64`, and its script never checked that a bit was flipped.
With `preadv` it would have held for ever. An open bug's script could also miss its set-up without failing the run.

| option | verdict |
| --- | --- |
| a check in each script | No. It is what had been forgotten |
| FUSE, or seccomp | Not tried. They would see every call, but FUSE changes the file system under test, and neither knows whether Sheaf or MPI made the call |
| one library with a language of rules | No. An eviction or a power cut has state, which rules express badly, and about 200 scripts would have changed |
| one table that turns calls into operations, with each fault a function of those | Chosen: `testing/regressions/kit/operations.c`. The scripts keep their settings |

A fault leaves a mark when it fires, and `verdict` turns into a miss if a mark is lacking. So a call that the table lacks shows as a miss.
Faults also reach more than they did: an outage now includes `openat2` and `fstat`.

## What it found

Of 191 scripts that were run, 10 had a fault that never fired.

- One had stopped testing anything. `rm_says_no_file_and_removes_a_saved_checkpoint` delayed a write that `sheaf rm` no longer makes. It now holds each call in turn.
- Nine have a fault that is not meant to fire in a sound build, or in one of their cases. Each now says why.

The recorded check's errors now reach opens too, and in its first run four expiries in a row failed, as Sheaf allows. The judge remembered only three checkpoints past `keep`,
and so called a right read of the fourth wrong. It now remembers one more for each save that was made amid such errors. The same record then passes, with that read's bytes compared.

A run of only `flaky_folder` and `flaky_folder_and_power_cut`, with seed 2, found a bug in Sheaf. An export called a whole checkpoint damaged after 0.9 s of passing errors, where the guide says 20 s.

## Wrong guesses

- That the return address tells Sheaf's calls from MPI's. The MPI-IO layer wraps MPI's `pwrite` and `ftruncate`, so all seemed to be Sheaf's. The shim now looks past every wrapper on the stack.
- That every `statx` is about a file. Rust makes one without a name to see whether the call exists. Failing that one made a later close fail, which looked like a bug in Sheaf.

## What is left

The mark is for a fault, not for each case: a sweep passes if any of its cases fired. The layer's own tests in `bindings/mpiio/tests` still hook calls by name.
About 90 sleeps of a second or more remain in the scripts. Many are the length of a fault, but some could wait for an event.
