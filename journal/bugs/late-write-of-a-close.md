# A flat file passed for a stranger's after a close that wrote twice

**Showed.** In seeds 202742, 221995 and 225992 of `flat`, a save got `SHEAF_CONFLICT` for a `DIR/FILE` that was Sheaf's own.

**Found by.** The simulator.

**Cause.** A write of a close's failed try landed after the image had been marked, and looked like an edit. A purge then took the
image's other name. A save allows for late writes if it has revoked a grant, but the retries of a close did not count as that.

**Fix.** They count, and so show as `revoked` in the close's report. Such an image is now [copied before its commit](flat-late-write.md).

**Test.** The scenario `retried-close`, in `testing/sim/tests/folder.rs`.

**Cost.** A flat close that had to try again does the extra work of a save with a revoked grant. Not measured.
