# `nohup sheaf run` died of a hangup

**Showed.** It and its ranks ended with status 129.

**Found by.** The outside review.

**Cause.** It installed a handler for SIGHUP, so its ranks began with the default action, and it passed the signal on.

**Fix.** `run`, `mount` and the commands with a temporary cluster leave SIGHUP alone if it is ignored.

**Test.** `interfaces/run_under_nohup_dies_of_a_hangup`.

**Cost.** None.
