# A file that was freed for room left its signpost

**Showed.** The job was then killed. Every later open of that name failed, and such signposts piled up until they filled the folder.

**Found by.** A tester, which was a language model.

**Cause.** Only the process that had deleted the file took its signpost down, and only later.

**Fix.** Whoever frees the file takes the signpost down.

**Test.** `stored/file_that_is_freed_for_room_leaves_its_signpost`.

**Cost.** None. A death between those two steps still leaves one, and the refusal says to remove it.
