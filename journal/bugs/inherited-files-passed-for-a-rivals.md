# A base that had only its inherited files left passed for a rival's commit

**Showed.** A checkpoint was committed while a file was being opened, and a purge then took its description and its own files. The close said that another job had committed.

**Found by.** It was left by [an earlier fix](purged-base-passes-for-a-rival.md), and a tester showed it.

**Cause.** The close took every file that was not the base's own for a rival's, unless the open had seen the base's description.

**Fix.** Nor is a file a rival's if the checkpoint before the base had it, or if the draft has a link to it. Recording the base's files in the draft would have made each of its records large.

**Test.** `stored/base_with_only_inherited_files_passes_for_a_rival`.

**Cost.** A close over such a base lists the draft's directory.
