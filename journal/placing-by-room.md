# Placing stripes by room

Writers chose servers by pace alone, and learned of a full one from its refusal. So [tight disks filled unevenly](bugs/healthy-saves-do-not-fit-in-the-guides-room.md),
and the room at the end of a save was on fewer servers than a group has stripes.

The measure is `testing/regressions/servers/forty_tight_servers.py`: 40 saves on 40 servers, which have one stripe each to spare. The machine's load was 60 to 160, so no time here is a measurement.

| design | equal disks | four disks of 2 MB/s |
| --- | --- | --- |
| by pace (0.3.0) | saves 15 and 35 failed in two runs of three | save 2 failed |
| 1. each answer tells the room; most room first while it is tight | save 7 or 8 failed | save 3 failed |
| 2. also ask idle servers, try a full one again, count others' stripes under way | 16 of 16 saves | saves 3 to 6 failed, in three runs of four |
| 3. also no hedge for a quiet server, and no narrower groups after a clean-up that only caught up | save 11 failed in one run of four | save 31 failed, in one run |

The third is commit 03380937. It makes the bug much rarer, and **does not end it.** It also made a scenario of the simulator worse, and its cost to a save was not measured. So it was taken out again.

- **Ranking a nearly full server last** was the plan, and was not built. By then the room is on the slow servers, and a group can use only one stripe of each.
- **Ranking by how full a disk is** would make a new, empty server the bottleneck of every save, also in a cluster with ample room. So the coordinator says how much is to come,
  and each server how much of that it has. Writers go by room only while the room of *most* servers is within a sixteenth of the rest.
- **Stale room is worse than none.** A server that looked full got no stripe, and so never told that a checkpoint had been freed. That was the first design's failure.
- **One crawling disk** is still passed over while the others can hold the save.
- **What is left** is waste. A rival task or a rebuild beside a late sync takes room twice, the other tasks then make narrower groups, and that checkpoint takes the next one's room.
  The coordinator would have to start no race while room is tight.

**Cost.** One more `fstatvfs` for each stripe. While room is tight, slow disks set a save's pace, and two servers that stall together are gone round only after 4 s.
In the simulator's `tight-long-calls`, which is expected to fail, 17 of 100 seeds do, against 10 before. That was not traced.
