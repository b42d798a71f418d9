# In a folder, `sheaf rm --after` went back to a checkpoint that had rotted

**Found by.** A tester, of the commands.

**Showed.** One bit of checkpoint 1 rotted. `sheaf rm f --after 1` succeeded, put wrong bytes at a flat `DIR/f`, and deleted the only whole checkpoint.

**Cause.** It looked only at lengths, and at the image's mark.

**Fix.** It reads the checkpoint against its checksums first, in both formats. So does a restart that puts a flat file back. Damage is `SHEAF_CORRUPT`, and nothing is changed.

**Test.** `folder/going_back_publishes_a_rotten_image`.

**Cost.** One node reads the whole checkpoint, and a flat one twice. Not measured. To go back to a damaged checkpoint, remove the newer directories by hand.
Its twin on servers has [an entry of its own](going-back-on-servers-to-a-lost-checkpoint.md).
