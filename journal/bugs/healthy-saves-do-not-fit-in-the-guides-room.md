# Healthy saves do not fit in the guide's room

**Showed.** Each of 40 servers had the room that `docs/deploy.md` asks for, and nothing failed. After two to fourteen saves of one file, the next got `SHEAF_NO_SPACE`,
and so did all that followed. It showed with checkpoints of 0.5 to 2.4 GB. With a twentieth more room, or a tenth, all were saved.
With one of 10, 11 or 20 servers dead, the first or second save after the repair fails too, and a save of two minutes can fail if a server dies early in it.

**Promise.** Rows 33 and 135, and row 19 with a dead server.

**Found by.** A tester of long saves on tight disks.

**Cause.** `Placement` goes by a server's pace, and learns of its room only from a refusal. Shares are uneven, from 17 to 32 MiB around a mean of 23.
The room that is left at the end of a save is thus on fewer servers than a group has stripes. The task fails, and narrower groups need more room than there is.
The guide's only slack is one server's share, which is less the more servers there are, and nothing once a server is dead. It leaves out indexes and short groups.

**Fix.** None yet. Either placement favours servers with room, or the guide asks for a tenth more. Its 53 GB for Cirrus-9 is below its own rule, which gives 53.2.

**Weighed, and not tried.** No small change would do.

- More room in the guide only narrows row 135. A tenth was enough in these runs, but nothing bounds how uneven the shares are.
- Narrower groups at the end of a save take more room for parity, just when there is least.
- Trying the task again finds the same servers full, since the old checkpoint is freed only after the commit. To free that sooner would break `keep`.
- Placement by room is the cure. Writers must then learn each server's free room and weigh it against its pace, which changes every save's speed and needs measuring at scale.

**Since 05834364** servers of one speed fit. That script held in 12 runs of 40 saves each, four of them at a load of 50 to 120, so load alone does not bring the bug back.
It last showed on 84962200, at a load of about 150. That build was not run again, and no commit was traced as the cure. The cause is still there: with four of the 40 disks held to 2 MB/s, the second save failed in four runs of four.
With a fifth more room, those disks took all 40 saves.

**Tests.** `servers/healthy_saves_do_not_fit_in_the_guides_room` must hold, and `servers/slower_disks_leave_no_room_on_tight_servers` is expected to fail.

**Still open.** On a machine with a load over 100, the script failed in two runs of three with 0.3.0. [Placing stripes by room](../placing-by-room.md) was tried.
