# A suspended export takes an expiry for damage

**Showed.** An export was suspended for over 30 s beside a job. It then said that a stripe "can be neither read nor rebuilt", on whole servers, or that an attempt "was given up". It did not start again with the newest.

**Found by.** A tester of the operator's tools.

**Cause.** Its holds have lapsed. `crates/cli/src/export.rs` starts again only on `EXPIRED`, and neither the listing's lapsed lease nor a failed read from the hold gives that.

**Fix.** The listing has no lease of its own any more. If a read from the hold fails, and the checkpoint is no longer kept, that is what is reported, and an export of the newest starts again.
If only its job was lost, it goes on from the hold.

**Test.** `servers/suspended_export_takes_an_expiry_for_damage`.
