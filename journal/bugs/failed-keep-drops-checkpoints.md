# A `sheaf keep` that fails for lack of servers drops checkpoints

**Showed.** A cluster kept 5. With two of three servers down, `sheaf keep 1` failed, and did not say that it might take effect. The next save left one checkpoint.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 149 and 167.

**Cause.** The catalog is changed before a quorum is sought. `StoreClient::policy` and `set_keep` neither look for one first, nor say that the change is in doubt. `sheaf rm` does both.

**Fix.** `sheaf keep` and `sheaf up --keep` say that the number may have changed all the same, and to set it again before the next save. It can still take effect.
A look for a quorum beforehand would only make that rarer, since the quorum can go just after the look.

**Test.** `servers/failed_keep_drops_checkpoints`.
