# A job's going back succeeded in part, or failed and replaced the flat file

**Showed.** The root was slow at one rename, while another job saved or somebody pinned a later checkpoint. The call gave `SHEAF_OK`, and the next resume got a later checkpoint. With the first rename denied, the call failed, but the flat file had gone back.

**Found by.** A tester, which was a language model.

**Cause.** The first fix of this call's outcome took any missing later checkpoint for proof that the change had been made.

**Fix.** The call succeeds only if all the later checkpoints have gone. A failure brings the flat file up to date. If a save or a pin comes between two renames, the call still fails with a part of its effect, and says how far it has got. That stays open. An I/O error there is waited for without limit, as in a save that may have committed.

**Test.** `folder/going_back_succeeds_and_leaves_later_checkpoints`, and `folder/going_back_fails_and_replaces_the_flat_file`.

**Cost.** None.
