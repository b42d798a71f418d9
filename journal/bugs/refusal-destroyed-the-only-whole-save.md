# A refusal called a first close whole, and its command destroyed the only save

**Showed.** A model wrote a new name in three opens, and was killed later. The printed command put the first field in the whole save's place.

**Found by.** A tester, which was a language model.

**Cause.** Any version that had not been provisional was called the last whole one.

**Fix.** Only the version that the job began with is called certain. Without one, each command first copies what it would destroy.

**Test.** `stored/last_whole_version_of_a_new_path_is_its_first_close`.

**Cost.** The refusal is longer.
