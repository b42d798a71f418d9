# After a lost description was put back, nothing expired

**Showed.** A whole file that keeps two had eight, and each save warned of a damaged description.

**Found by.** A tester of the operator's tools.

**Cause.** Later descriptions name the checkpoint whose `keep` was lost, and the expiry heeded that for as long as its directory was there.

**Fix.** It is heeded only while that description cannot be read (`Asks::may_exceed`).

**Test.** `folder/description_that_is_put_back_stops_all_expiry`.

**Cost.** None.
