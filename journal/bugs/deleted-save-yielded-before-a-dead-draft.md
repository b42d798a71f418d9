# A deleted save yielded its room before a dead job's draft

**Showed.** A job deleted its restart under `SHEAF_PATHS`, and died while it wrote that anew. Another file's save then took the room of the deleted one, and the useless draft stayed.

**Found by.** A tester, which was a language model.

**Cause.** Only a save of the same name freed dead drafts.

**Fix.** On a local disk they go first. On a network file system nothing there tells them from a live job's, so that stays open.

**Test.** `stored/deleted_save_yields_its_room_before_a_dead_draft`.

**Cost.** None.
