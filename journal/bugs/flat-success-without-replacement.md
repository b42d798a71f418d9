# A flat save succeeded although `DIR/FILE` was still the checkpoint before

**Found by.** The simulator: seed 823 of `flat-closes`, in this round's own fixes. No release has had it.

**Showed.** A close succeeded, and `DIR/FILE` lacked its write. The checkpoint had it.

**Cause.** Just after the commit the folder became sticky and another user's, so the close had to wait to replace the file. Another open of the same user found its turn.
It saw that the holder could not replace the file, and took it for a stranger's change: it recorded the success, and deleted the staged image.

**Fix.** Whoever may not replace the file either leaves the turn alone. If he may, he looks again at whether the holder may, since the right can come back between the two looks.

**Test.** The scenario `closed-after-commit`, in `testing/sim/tests/folder.rs`. Without the second look, about one seed in ten fails.

**Cost.** While the right is gone, the save waits, and other saves of the file get `SHEAF_DENIED`. A few more looks when a stranger's turn is ended. Not measured.
