# Working round a silent or slow server sooner

## The problem

Behind long queues, a server that was cut off, paused or hung added 5 to 7 s to a save of 3.1 s. The waits were multiples of
the queue. A stripe was hedged after three times what half its group had taken, which is most of the save. The seal then waited half the time of a
rebuild for a server that answered nothing at all.

## The rules

None of them gives anything up. They only start other work sooner, so every limit on refusing is unchanged.

- **A writer that waits for one failure domain alone** hedges after 0.2 s, or a sixteenth of the group's time. All its other
  writes are done, so the hedge delays nothing of its own. It needs no probe, and finds a slow disk too. The writer ranks that domain last for 15 s.
  Without that, the earlier hedge would hide from the smoothed pace how slow the server is.
- **A late seal is probed.** If the server is silent, or its disk had stalled before the seal, the rebuild begins at once.
- **A server that has answered nothing for 1.5 s** gets a stripe only if a group needs it.

A smaller factor for every group was rejected without a trial: healthy queues differ by that much, and hedges would lengthen them.

## What the simulator showed

`long-queues` has 24 servers and a save of 3.0 s. In six seeds, before the third rule and with an eighth in place of the
sixteenth, a restart added 1.2 and 1.4 s, a cut 1.4, a loss of power 1.3 and 2.4, and a disk that is four times slower 1.3.
The next save, by a new job, took 0.3 to 1.0 s more.

As the rules are now, 43 of 48 seeds add at most 2.5 s, and 1 s to the next save. The other five all have the slow disk, which
added up to 2.6 and 1.7 s. Each writer finds a slow disk by itself, and a new job knows nothing.

## With real processes

Three runs of each build in turn, on 32 cores, with disks played by a shim. The later build also has strands. Seconds added to a save of 3.1 s, on 24 servers.

| fault | before | after | to the next save, before | after |
| --- | --- | --- | ---: | ---: |
| none | -0.3, -0.1, -0.1 | 0.0, 0.0, 0.0 | up to 0.0 | up to 0.3 |
| killed | 1.1, 1.4, 1.5 | 1.4, 1.4, 1.3 | up to 0.2 | up to 0.2 |
| paused | 5.7, 5.2, 5.4 | 2.0, 2.1, 1.9 | up to 0.0 | up to 0.3 |
| disk hung | 3.7, 4.4, 5.2 | 1.9, 2.0, 2.0 | up to 0.1 | up to 0.2 |
| disk ten times slower | 5.7, 7.7, 5.5 | 2.3, 2.5, 2.2 | up to 4.7 | up to 0.2 |

## Mending from the ranks

The rebuild, which read 16 stripes for each that was lost, was about 1 s of what a fault added. The ranks still have those bytes.

- **A lost data stripe is taken from the ranks**, by a walk through just its extents. Lost parity is made from its whole window. Either must match the
  checksum in the index, or it is rebuilt from parity after all. The task goes where the save's went, so each node mends its own share, which is at most a sixteenth of what it wrote.
- **Confirming and reading are raced like sealing**, by one function. A round that has failed already waits for no late server.
- **An aggregator tells the coordinator which server it found late.** The manifest is then written elsewhere, and that server's seal gets a quarter of the usual grace.
- **A separate aggregator that leaves a probe unanswered for 0.5 s is raced** by idle ones, and gets no task until it answers. Nothing is revoked for that.

| option | why not |
| --- | --- |
| run the save's task again, and write only what is lost | It packs or pulls two thirds of every affected cell, which is 16 times the loss again |
| mend during the transfer | The disks are the limit then too, and the mending afterwards takes about 0.15 s |
| have every writer avoid a server that one has found late | Behind long queues all stripes are placed before any writer knows |

Seconds added in `long-queues`, to a save of 3.0 s. Before is 24 seeds, and after is 48, before the two last changes below. The changes were not measured apart, except that
mending from the ranks alone gave 0.4 to 0.8 for a restart, and 0.8 to 1.3 for nearly all the others.

| fault | before | after | to the next save, by a new job: before | after, at worst |
| --- | --- | --- | --- | ---: |
| restart | 0.9 to 1.2 | 0.4 to 0.9 | 0.2 to 0.4 | 0.6 |
| loss of power | 1.2 to 1.9 | 0.5 to 0.8 | 0.3 to 0.6 | 1.5 |
| cut | 1.2 to 1.6 | 0.5 to 0.8 | 0.2 to 0.5 | 0.7 |
| disk four times slower | 0.9 to 2.3 | 0.4 to 1.0 | 0.2 to 1.7 | 0.8 |

- The 1.5 was one stripe that waited 4 s for a silent server, because an earlier hedge of many stripes had used up all spare servers. A server that loses one stripe's race may now take another.
- One next save in 96 then still took 1.03 s more, since its confirmation queued on the slow disk. A confirmation of only new parts is now raced as soon as a seal is.

Real processes were not timed, since no quiet machine was to be had. `bench/yardsticks/crowd/fault_cost.py` and `rolling_restart.py` do that.

## What is left

- A compressed entry is rebuilt from parity. Encoding it again would have to give the very same bytes.
- Ranks that write strands do not pass on which server they found late.
