# `sheaf rm --after` fails in a full folder beside another writer

- **Showed:** in a full flat folder with its reserve, where others went on writing, `sheaf rm --after` got "No space left on device" after 12 s (row 33).
- **Found by:** the recorded check, seed 7011.
- **Cause:** `with_room_to_remove` frees one file of the reserve and tries again. The other writer takes that room first, until no file is left.
- **Fix:** none yet.
- **Test:** `testing/regressions/folder/rm_fails_beside_a_writer_that_takes_all_room.py`.
