# `sheaf rm` left a dead job's draft of the file

**Showed.** A job synced a file in a folder and was killed. 45 s later `sheaf rm` removed the file, and the folder still held 32 MiB.

**Found by.** The outside review.

**Cause.** Only a sweep ended a dead draft, after twenty minutes. Nothing said which file a draft was of.

**Fix.** A draft's marker has the hash of its file's name. `sheaf rm` ends that file's drafts if their last signs of life are 30 s old, and do not change while it watches for 10 s.
What has been silent for less is left to the sweep.

**Test.** `stored/dead_draft_outlives_rm`.

**Cost.** `sheaf rm` looks at every draft, and takes 10 s more if it finds a dead one. A job that has the removed file open, and is stopped for 40 s, loses it, as on servers.
