# Failed writes take the room of the close

**Showed.** A job freed a dead job's draft, and its writes then succeeded. But the close of its flat file got `SHEAF_NO_SPACE`, in a folder with 5 MiB to spare. That was one run in ten on few cores.

**Promise.** Row 33.

**Found by.** CI, in `stored/dead_draft_keeps_a_folder_full`.

**Cause.** Many writes fill a folder at once, so each may store most of its bytes before it fails. They were written again in objects of their own, and what they had stored stayed in the draft's files.

**Fix.** A blob that fails for lack of room has a hole punched in its place. That is never done in a flat image, where a rival may have written the same place. A file system that cannot punch holes still keeps those bytes.

**Test.** `stored/failed_writes_take_the_room_of_the_close`.
