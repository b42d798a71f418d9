# A delete of a path that another job had in doubt lost its whole version

**Showed.** One job died between the opens of a save. The next deleted the file and died within a save too. The only whole save was gone, and the refusal called the deleted mix certain.

**Found by.** Reading the new rule's code, before its release.

**Cause.** The close after a delete looked for a doubt only among the deleting job's notes.

**Fix.** It takes over any job's last version that was not in doubt.

**Test.** `stored/delete_of_a_file_in_doubt_keeps_its_whole_version`.

**Cost.** None.
