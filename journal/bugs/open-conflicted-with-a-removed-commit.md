# An open of a flat file got `SHEAF_CONFLICT` before it had a base

**Showed.** The begin of a draft failed with "another job committed to climate, or removed it, during this save".

**Found by.** The simulator, in seed 1456 of `flat`, once another fix had changed the order of calls.

**Cause.** The open checks what is at `DIR/FILE`, and excuses a refusal if the newest checkpoint has changed meanwhile. It missed a change that had been undone by its last look.

**Fix.** A refusal for a lost base is excused as well. The commit checks again.

**Test.** `every_promise_holds_for_flat_files`.

**Cost.** None.
