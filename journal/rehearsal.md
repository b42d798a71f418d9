# An eighth of Cirrus-9 on the new data path

## The question

One machine has no links, and one disk. So it cannot say whether, through real links and disks:

1. a save is within 1.25 times `bare`;
2. a restart on another grid is within twice a save, and fails no task;
3. three faults add at most 15 s;
4. a save that has just succeeded survives a power cut of all machines.

The smallest cluster that answers it for the whole is an eighth, with the whole's load on each machine:
64 two-core nodes of 16 ranks, 50 one-core servers, and 500 GB.
