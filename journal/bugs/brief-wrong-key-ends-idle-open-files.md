# A brief wrong key ends open files that make no call

**Showed.** The catalog ran with another key for 12 s, while jobs with a stored file open computed. After the key was back, the writer's close failed, and so did the reads of a file that had been saved again meanwhile.
Before [refused keys failed calls](job-that-outlives-a-key-waits-for-ever.md), both went on.

**Found by.** A tester of the servers' fixes.

**Cause.** An open file's lease is renewed in the background, and `Lease::keep_renewing` now ends at the first refusal.

**Fix.** That renewal goes on trying (`Lease::until_over`), since a call meets the refusal by itself.

**Test.** `stored/brief_wrong_key_ends_idle_open_files`.
