# A replaced version was deleted with bytes that only it had

**Showed.** Rank 0 held a descriptor of a file that rank 1 saved through MPI. What rank 0 wrote afterwards went to the old version, which the job deleted at its exit. Nothing was said.

**Found by.** A tester of the known bugs.

**Cause.** Only a later open looked whether that version had changed.

**Fix.** Its note records its size and time at the close. Every removal goes through `replaced::give_up`, which leaves a changed version to the user as `NAME.<number>.written`, and says so.
The write still misses the file: [the design](../renamed-or-in-place.md) says why an open by some ranks cannot see that descriptor. A version that has gone for lack of room cannot be looked at.

**Test.** `paths/write_through_an_outsiders_descriptor_is_lost`.

**Cost.** One `readlink` for each removal.
