# Open: OMPIO hangs if a rank is paused in its open while other jobs commit the file twice

**Showed.** One rank was paused inside MPI's open of the draft. After two commits by other jobs it was resumed, and the job hung.

**Cause.** The first commit spares a draft that may be being opened, and the second removes it. OMPIO hangs if its open fails on only some ranks.

**Fix.** None yet. Such a job cannot be told from one that was killed in its open. Never removing the draft would cure the hang, but `test_path_crashes.py` asks that a killed job's be cleared.

**Test.** `paths/paused_open_hangs_after_two_commits`, which is expected to fail.

**Cost.** None.
