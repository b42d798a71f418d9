# On ordinary paths, a brief fault in opening the folder left the file to MPI

**Showed.** Three `EIO`s within a millisecond, as the layer opened the file's directory. The job said that the file was left to MPI, wrote in place, and its death tore the file.

**Found by.** A tester of [the fix for passing faults](paths-passing-fault-wrote-in-place.md).

**Cause.** That step's error counted as a lasting obstacle, and so got none of the pauses.

**Fix.** The open starts over, as after any other fault that may pass.

**Test.** `paths/brief_fault_of_the_folder_tears_the_file`.

**Cost.** If the fault lasts, the open takes 1.1 s more.
