# A `sheaf keep` that fails for lack of servers drops checkpoints

**Showed.** A cluster kept 5. With two of three servers down, `sheaf keep 1` failed, and did not say that it might take effect. The next save left one checkpoint.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 149 and 167.

**Cause.** The catalog is changed before a quorum is sought. `StoreClient::policy` and `set_keep` neither look for one first, nor say that the change is in doubt. `sheaf rm` does both.

**A first fix was only a warning,** that the number might have changed all the same.

**Fix.** The change is made as a commit is (`Ledger::change_for_certain`). An empty change goes first, and if no quorum copies that, the command fails and nothing has changed.
Once the real change may have been sent, the command no longer fails: it waits for the quorum, and logs why. Undoing the change would not do, since a save may have gone by it meanwhile.

**Cost.** One more change in the catalog, and a wait without limit if the quorum or the catalog goes between the two. A command that is interrupted then has reported nothing, and may have taken effect.

**Test.** `servers/failed_keep_drops_checkpoints`, and the test in `catalog/src/ledger/retry.rs` for a quorum that goes between the two changes.
