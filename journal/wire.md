# The wire: from a strand to a server's disk

## The problem

Sixteen ranks saved to ten servers at 0.46 of `bare`, and restarted at 0.59. The aim was 0.7. Storage is in memory, the ranks have 16 virtual cores and the servers 16 more.

`bare` moves 13.0 GB/s, and its sink spends 1.1 processor seconds a GB, parity allowed for. So its limit is the sink's 16 cores. For 0.7 of that, at nine tenths busy,
servers may spend 1.6 s a GB. They spent 2.1 on a save and 1.9 on a restart.

A profile of saves on a shared machine, in seconds a GB. It leaves out the first touch of pages that the host had taken back, which cost up to 1.8 and is what makes a cold save slow there.

| ranks | | servers | |
| --- | ---: | --- | ---: |
| the kernel sends: zeroing pages 0.26, copying 0.13, TCP and wake-ups 0.24 | 0.62 | the file's pages: their lists and locks 0.57, copying 0.13 | 0.70 |
| packing | 0.13 | receiving | 0.28 |
| checksums and parity | 0.14 | waking and sleeping | 0.11 |
| the rest of Sheaf's code | 0.17 | checksums 0.04, the rest of Sheaf's code 0.23 | 0.27 |

## What was built

**A group is sent a stripe at a time** (`store/servers/streaming.rs`). A strand gives its writer the means to take bytes, in place of a full window. The writer takes 128 KiB, sums it
and adds it to the parity while it is in the cache, and sends each stripe as it is complete. A stripe keeps its memory until a server has it, so a late one is not packed again.
That memory then goes to the next group, so a strand has two groups on their way in the room of one. Windows that are compressed, and groups that must be narrower, are taken whole as before.

**A group is read in halves**, so that one is on its way while the other is copied. A rebuild in one half would fetch the other again. So a reader goes back to whole groups once it
suspects a server, or has found a stripe late.

**A reader is woken once a stripe** (`net/os/wake_mark.rs`), by `SO_RCVLOWAT`, and after 20 ms by any byte. This needs Linux 4.18, before which the kernel does not make room for the mark.

## What each gave

An idle machine, 4.3 GB, three runs in turn, each the median of five rounds. Built without link-time optimisation. The switches are in commit 6e97b9b9.
GB/s, and then the median processor seconds a GB of ranks + servers. `bare` gave 12.3 to 13.9.

| bound ranks | save | | restart | |
| --- | --- | --- | --- | --- |
| before | 6.0, 6.0, 5.7 | 1.75 + 2.13 | 8.3, 7.7, 7.3 | 1.14 + 1.87 |
| **all three** | 7.2, 6.6, 6.6 | 1.50 + 2.16 | 8.3, 7.8, 8.3 | 1.02 + 1.75 |
| only the wake mark | 6.2, 5.7, 5.9 | 1.74 + 2.13 | 8.2, 7.5, 7.7 | 1.08 + 1.86 |
| only stripes, in a save, and halves, in a restart | 6.6, 6.8, 6.6 | 1.60 + 2.12 | 7.9, 8.3, 8.1 | 1.05 + 1.79 |
| all three, and disk calls on the link's own thread | 7.4, 7.3, 7.3 | 1.45 + 1.83 | 9.2, 8.4, 9.3 | 0.97 + 1.40 |

| | save | | restart | |
| --- | --- | --- | --- | --- |
| free ranks, before | 6.2, 5.9, 5.5 | 1.72 + 2.09 | 8.1, 7.6, 7.4 | 1.07 + 1.86 |
| after | 6.8, 6.7, 6.7 | 1.50 + 2.13 | 8.2, 8.0, 8.1 | 1.06 + 1.77 |
| 16 ranks on two cores, one core a server, 1.1 GB: before | 2.7, 2.4, 2.5 | 0.76 + 1.27 | 3.7, 3.1, 3.4 | 0.56 + 0.93 |
| after | 2.7, 2.5, 2.4 | 0.79 + 1.22 | 3.8, 3.2, 3.3 | 0.58 + 1.00 |

A first save went from 5.5-5.9 to 6.2-6.8. **The aim is missed: saves are at 0.51 of `bare`, and restarts at 0.63.** The servers' cores are the limit, and are nine tenths busy in both.
The same code costs ranks half as much a GB, and servers 0.6 as much, when only twelve cores are in use. So the 32 probably share physical cores or memory bandwidth. That was not looked into.

## Tried or considered, and not kept

- **Disk calls on the link's thread** take 0.35 s a GB off a server, which is the largest gain that is left, and still reach only 0.56 and 0.70. Four calls to a hung disk would then stop a server from answering
  probes, and a real disk would get a depth of four. Most of the gain is probably that bytes stay in one core's cache while the kernel copies them to memory, which direct writes to a disk do not do.
- **One thread for a server's links**, in place of four: a fifth slower, on a busy machine.
- **Reno in place of BBR, with a fixed send buffer**: no faster, on a busy machine.
- **Two whole groups a strand** gained restarts a tenth there, and do not fit in the budget.
- **Sending without a copy** would remove the ranks' largest term. `MSG_ZEROCOPY` copies on loopback, so only real machines can judge it. Not built.

The wake mark was expected to gain most. It gains no speed here, and at most 0.1 s a GB. It is kept because a real network has smaller packets, but it was not measured on one.
