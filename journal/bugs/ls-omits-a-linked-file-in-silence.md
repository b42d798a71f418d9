# `sheaf ls` omits a linked file in silence

**Showed.** Where `FILE.sheaf` was a symbolic link, a bare `sheaf ls` left the file out without a word. `sheaf ls FILE` said why it refused it.

**Promise.** Row 108.

**Found by.** A tester.

**Cause.** The search of the folder lists only directories, and a link is none.

**Fix.** The listing looks for such links in the directories that were searched, and warns of each as it does of a closed file. It still follows none.

**Cost.** A listing of all files reads each of those directories twice. The search for room does not.

**Test.** `interfaces/ls_omits_a_linked_file_in_silence`.
