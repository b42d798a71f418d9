# A suspended export takes an expiry for damage

**Showed.** An export was suspended for over 30 s beside a job. It then said that a stripe "can be neither read nor rebuilt", on whole servers, or that an attempt "was given up". It did not start again with the newest.

**Found by.** A tester of the operator's tools.

**Cause.** Its holds have lapsed. `crates/cli/src/export.rs` starts again only on `EXPIRED`, and neither the listing's lapsed lease nor a failed read from the hold gives that.

**Fix.** None yet.

**Test.** `servers/suspended_export_takes_an_expiry_for_damage`.
