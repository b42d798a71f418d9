# A flat close waited for itself

**Showed.** In seed 207769 of `flat-closes`, a close never returned, and nor did the other closes of its draft.

**Found by.** The simulator.

**Cause.** One member of a draft claims the copy into the flat image, and the others wait while it shows life. A member met its
own claim, failed once to read it, and took it for another's. It then waited for the claimer, and showed life as it waited.

**Fix.** A claim that cannot be read counts as one's own, and nobody waits for itself.

**Test.** Both tests in `crates/store/src/folder/tests/claims.rs`.

**Cost.** After such a failed read, two members may both copy, and one wastes its time. Not measured.
