# A change to a draft could wait for servers twice

**Showed.** Never in a run. With too few servers, a sync or a close could take twice the time that servers are waited for.

**Found by.** Reading `DraftAccess::revise`.

**Cause.** If the revision had been replaced during the first wait, the change began again with a fresh time limit.

**Fix.** After that wait, each step is tried once, as in a read.

**Test.** `a_change_whose_revision_is_replaced_waits_for_servers_only_once`, in `coordinator/src/client/tests.rs`.

**Cost.** A fault during that second try now fails the call.
