# A partial save and a repair fill the disks together (open)

**Showed.** Two of six servers were retired under a job that saved 8 KiB of a 64 MiB file twice a second. With 86 MiB used and 130 free, a save got `SHEAF_NO_SPACE` after 14 s.
So did one with a single server retired and 30 MiB free. Nothing was lost, and saves worked again once the repair had ended. Without room for the repair either, every partial save failed.

**Found by.** A tester, who attacked [the fix that causes it](partial-saves-undid-a-retirement.md). That fix stays, since the old bug could leave a confirmed save unreadable.

**Cause.** The save moves what it inherits off the retired servers while a repair is moving the same parts, and neither frees anything before it ends.

**Fix.** Not tried, for lack of time. The save could go on from the repaired record, if a repair has committed since its open, and otherwise move nothing.

**Test.** `stored/partial_save_and_repair_fill_the_disks`, which is expected to fail. Its disks are slow, so that the save always begins while the repair is under way.

**Cost.** None, since no fix is in place.
