# A trial of long saves

A tester paced Cirrus-9's pattern, on three nodes of two ranks, to 120 s of writes and 120 s of restart, on 9381f127. Each fault came once early and once late. Disks had room for one checkpoint. No run read a wrong byte.

| where | result |
| --- | --- |
| a folder, in both formats | Pauses of 10 s cost nothing. A kill or a pause of 60 s loses the job, as it must. In four of those eight cases the next job got `NO_SPACE`: see `folder/paused_rank_of_a_lost_job_holds_the_room_of_its_save` |
| five servers | All 18 restarts and 10 of 18 saves succeeded. The others got `NO_SPACE`. That proves little: four servers had no slack, and the paced disks could pass for hung |
| ten servers | Saves succeeded with a server killed late, or hung early. With 22 s of writes, all four faults of a server held, also in the read-back. A first wave at 5 s a stripe had five failures, and was stopped as unfairly slow |

The other faults at full length on ten servers were not run, nor were servers' faults with separate aggregators. So the trial is neither complete nor passed.

Left open, by reading: small cells of an exchange are still raced by their peers' pace. A cell that is done again keeps its first copy until the commit.
A folder that stalls for over 10 s, or a catalog that is away for about 16 s, still makes strands begin again.
