# A colleague's checkpoint could be read as it expired

**Showed.** A group closed its directory. One member's save expired another's checkpoint, and a stranger read it in the trash.

**Found by.** The fix of [its twin](expired-checkpoint-is-readable.md), which left it.

**Cause.** Only its owner can close a checkpoint.

**Fix.** One that cannot be closed is moved into a new directory that is. Without room for that, it is deleted where it is.

**Test.** `interfaces/colleagues_checkpoint_is_readable_in_the_trash`.

**Cost.** One more directory for such an expiry. Not measured.
