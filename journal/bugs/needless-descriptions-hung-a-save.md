# A stuck description that a save did not need hung it, in three places

**Showed.** A whole save had no outcome if the stuck description was another file's during a search for room, that of its parent in `SHEAF_FROM`, or that of a commit whose job had died.

**Found by.** A tester of folders.

**Cause.** Those reads had no limit.

**Fix.** The search for room waits 16 s, for all files side by side, and then passes over that file. `SHEAF_FROM` takes an outline, as the job's own folder does.
A dead job's success is taken from the copy that it has left in its turn.

**Test.** In `folder/`: `stuck_description_hangs_the_search_for_room`, `stuck_description_in_from_hangs_a_whole_save` and `stuck_description_of_a_dead_commit_hangs_all_saves`.

**Cost.** A search for room reads each file's newest description once more.

**Left.** A save still waits if both the dead job's description and that copy are stuck. So does a search for room, for an older description of a flat file.
