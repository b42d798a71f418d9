# A close beside a dead member failed after more than 30 s

**Showed.** In a folder, a process died with a shared draft open. Another's close failed 30.0 to 30.6 s after it had begun, and promise 7 allows 30.

**Found by.** The simulator, once it timed closes.

**Cause.** The close [waited for an answer](failed-close-committed-from-outside.md) for a whole lease, which is 30 s by itself.

**Fix.** It waits for 25 s, which is still longer than a rank may be silent.

**Test.** `--scenario segments-closes` and `flat-closes`, where more than a fifth of the seeds failed.

**Cost.** Such a close now fails if another member is stopped for 25 s, and not 30.
