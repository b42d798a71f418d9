# Processor time for each GB on servers

## The problem

On real machines a save is limited by the servers' one core each. At 5ba9d2ef a server spent 1.6 processor seconds on a GB, where one read from memory, the cipher and the
kernel's calls need 0.35 to 0.5. Copies in and out of TLS cost more than its cipher. The aims, over 5ba9d2ef's time, were 0.55 for a server, and 0.6 for a node and for an aggregator.

`bench/scripts/rig.py` measures this: 2 GB from two nodes of two cores, to 19 servers that share six. The machine was an AMD EPYC with AVX2 and VAES, and without AVX-512.

## The result: every aim is missed

An idle machine ran 5ba9d2ef and all the changes below in turn, three times each. Both were release builds with 16 codegen units. The read-back still came after the transfer.
Each figure is the median of three calls.

| s/GB | 5ba9d2ef | after | ratio of medians | aim |
| --- | --- | --- | ---: | ---: |
| save: server | 1.60, 1.71, 1.61 | 1.17, 1.15, 1.19 | **0.73** | 0.55 |
| save: server, behind a separate aggregator | 1.81, 1.74, 1.74 | 1.08, 1.18, 1.20 | 0.68 | 0.55 |
| save: node | 1.31, 1.42, 1.38 | 1.29, 1.27, 1.27 | **0.92** | 0.6 |
| save: node, with a separate aggregator | 0.63, 0.66, 0.64 | 0.64, 0.70, 0.70 | 1.09 | 0.6 |
| save: aggregator | 1.38, 1.40, 1.37 | 1.05, 1.22, 1.15 | **0.83** | 0.6 |
| restart: server | 1.12, 1.15, 1.12 | 1.15, 1.09, 1.17 | 1.03 | 0.55 |
| restart: node | 0.92, 1.01, 0.97 | 0.77, 0.78, 0.84 | 0.80 | 0.6 |
| restart: node, with a separate aggregator | 0.90, 0.93, 0.92 | 0.70, 0.74, 0.73 | 0.79 | 0.6 |
| restart: aggregator | 1.13, 1.20, 1.17 | 1.06, 1.17, 1.14 | 0.97 | 0.6 |

| seconds | 5ba9d2ef | after |
| --- | --- | --- |
| save | 1.46, 1.58, 1.55 | 1.56, 1.54, 1.53 |
| save, with a separate aggregator | 2.44, 2.42, 2.39 | 2.07, 2.36, 2.15 |
| restart | 0.87, 0.97, 0.97 | **1.34, 1.14, 1.35** |
| restart, with a separate aggregator | 1.75, 1.79, 1.82 | 1.80, 1.94, 2.04 |

Receivers gain, and senders hardly do. The later commit also sums all bulk, which 5ba9d2ef did not do with encryption, and has every other change between the two.

**The slower restart was not explained at first.** [The same gap](test-time.md#what-the-parallel-build-costs) was seen before these changes.

- The longer sleep of readers was suspected, since the gap is about one of them. A preloaded library counted the sleeps that ran out. There were none in four saves and restarts, and 266 with the old 20 ms.
- TCP sent no probe of a closed window, so no sender stalled on one.
- On a busy machine, four pairs of restarts side by side took 1.48, 0.93, 1.16 and 1.24 s with 09a346f2, and 1.32, 1.26, 1.12 and 0.94 s after. That shows nothing either way.

### The slower restart waits in TCP

An idle machine, whose TCP uses BBR, ran the rig on 5ba9d2ef and d3574935 in turn. Both were built as the `quick` profile is. Each list is one job's four restarts, in seconds.
A preloaded library changed the sockets.

| | 5ba9d2ef | d3574935 |
| --- | --- | --- |
| as it is, on a disk | 0.90, 0.95, 1.02, 0.94 | 1.08, 1.59, 1.32, 1.56 |
| again | 1.14, 1.02, 1.02, 1.04 | 1.52, 1.42, 1.37, 1.29 |
| again | 1.08, 1.08, 1.05, 1.00 | 1.59, 1.83, 1.35, 1.95 |
| a pause of 2 s before each restart | 1.02, 0.98, 1.12, 0.94 | 1.34, 1.48, 1.42, 1.16 |
| servers' folders in memory | 0.67, 0.61, 0.62, 0.71 | 1.29, 1.17, 1.05, 0.94 |
| Reno in place of BBR | 1.04, 1.04, 1.04, 1.05 | **0.90, 0.98, 0.96, 0.94** |
| neither `MSG_MORE` nor `SO_RCVLOWAT` | | **0.99, 1.03, 1.01, 1.01** |
| `trust_network = true` | | **0.84, 0.79, 0.83, 0.82** |

**The gap needs BBR, encryption, and one or both of `MSG_MORE` and the reader's wake mark.** Taking away any of the three ended it, in one job each. Those two were only taken away together.
A guess is that they delay packets or acknowledgements so that BBR paces a link too slowly. No socket's rate was looked at. Nor does this explain the gap that 56f6b6bf once showed, before sealed bulk.

- It is not the disk, its queue, or work that a save leaves behind, such as reclaiming or reading back. The gap stays in memory and after a pause.
  In a slow restart the disk read 1.8 to 1.9 GB and wrote 2 MB, as before, and a read took 7 to 8 ms against 9 to 12. So no scrub or hedge read much beside it.
- It is not processor time or lost packets. The nodes' cores were 24 to 34% busy, against 50 to 58%. TCP sent 8 to 24 segments again, against 10 to 31.
- It does not grow steadily from a job's first restart to its fourth.
- A job with `SHEAF_LOG=sheaf_requests=trace` had not ended after over a minute, and was stopped. Whether Sheaf or the script around the rig hung is not known. A job that removes nothing was not run.

Each was then taken away alone, on an idle machine. A figure is the median of one job's three restarts or saves.

| | restart, s | save, s | a server's s/GB in the save |
| --- | --- | --- | --- |
| as it was | 1.35, 1.26 | 1.54, 1.57 | 1.39, 1.41 |
| no `MSG_MORE` | 1.14, 1.08 | 1.39, 1.58 | 1.30, 1.45 |
| no wake mark | 1.01, 0.99 | 1.50, 1.52 | 1.42, 1.46 |
| neither | 1.05 | 1.62 | 1.61 |
| **a mark of 256 KiB at most**, in place of 1 MiB | 0.98 | 1.59 | 1.40 |

So the guess was wrong: `MSG_MORE` is the smaller part, and the mark the larger. The lower mark was kept, on the strength of one job and of the two without any. It still spares three wakings in four.
On a slow link it wakes a reader four times for each stripe, in place of once. That cost was not measured.

## What each change gains

### Bulk is sealed beside TLS

[docs/wire.md](../docs/wire.md) has the format. On an idle machine, `sheaf bench -n 16 --nodes 4` with 2 GB, in turn with 09a346f2, medians of three runs:

| s/GB | ranks | aggregators | servers |
| --- | --- | --- | --- |
| save | 0.83 to 0.81 | 2.11 to 1.72 | 2.58 to 2.04 |
| restart | 1.40 to 0.92 | 2.34 to 1.71 | 1.90 to 1.71 |

| option | verdict |
| --- | --- |
| rustls's unbuffered interface | Not built. Version 0.23.49 still encrypts each record in a new vector and copies that out (`write_fragments`), and copies each opened record into a vector (`take_received_plaintext`). It would remove one copy of the four |
| our own record layer for TLS, with rustls's secrets | No. Headers and tags would lie between the bytes, and the changing of keys would be ours too |
| chunks of 256 KiB, as in a first trial | No. Each link that waits would hold that much outside any budget, and a full heap would need a second format. With 16 KiB a link holds what it did before, and a key's limit can be read from TLS's |
| aws-lc-rs, which seals out of place | Not tried here. It adds a C library to the build, and its faster code is for AVX-512 |
| writes of 256 KiB, in place of 64 | No gain beyond the noise: a node spent 1.27 to 1.45 against 1.35 to 1.49, on a busy machine |
| `MSG_MORE`, so that no write ends in a short packet | Kept, but it was not measured alone. TCP counted 8% fewer segments after all the changes, and as many as before on a slow link |

The checksum follows the bulk, so a sender that does not have it sums each chunk while that is in the cache. A receiver does the same just after it has opened a chunk.

### A reader sleeps through a slow stripe

A server that many share takes in each stripe over hundreds of milliseconds. Its reader was woken every 20 ms, only so that the link would see that bytes arrive.
It now sleeps for half of its link's tick, which is 250 ms by default. In a network namespace with one link of 200 MB/s, four nodes saved 600 MB to nine servers. One run each, side by side on a busy machine:

| s/GB | 09a346f2 | all else | and this |
| --- | ---: | ---: | ---: |
| save: server | 2.71 | 2.18 | 1.82 |
| restart: node | 1.57 | 1.29 | 0.96 |

That is the regime of real machines, and the loopback device at full speed does not show it. Encrypted bulk never had the longer sleep at all, since TLS was read 64 KiB at a time.

### Three small ones

- **A server's disk work goes to threads that stay** (`net/os/frugal_threads.rs`). tokio wakes a thread under a lock that it needs at once, and Sheaf asked for two limits before each piece of work.
  A server spent 1.03, 1.05 and 1.08 on a save, against 1.10, 1.11 and 1.26, with nine servers on two busy cores. A restart gained nothing.
- **A server takes a stripe's block sums from its link**, which makes them in the cache. That gained nothing here: 1.09 to 1.15 without, and 1.10 to 1.26 with it. The guess was that the CRC waits for memory.
  On this processor it takes 0.064 s/GB in the cache and 0.070 from memory. It is kept for those with AVX-512, where one took 0.014 and 0.10.
- **Parity is made in blocks of 32 KiB**, and not 8. By itself, the pass over 16+2 then takes 0.148 s/GB in place of 0.209. Doing the parity before the CRC took 0.19, and so did prefetching by hand.

## What is left

A profile with sealing alone, of nine servers on two busy cores. It was built without link-time optimisation.

| s/GB | save: server | node | restart: server | node |
| --- | ---: | ---: | ---: | ---: |
| kernel: sockets | 0.29 | 0.60 | 0.49 | 0.27 |
| kernel: files | 0.26 | | 0.10 | 0.01 |
| kernel: waking, and the rest | 0.12 | 0.12 | 0.06 | 0.12 |
| cipher | 0.17 | 0.18 | 0.17 | 0.17 |
| CRC and parity | 0.17 | 0.19 | 0.07 | 0.08 |
| copies | 0.01 | 0.26 | 0.08 | 0.03 |
| other code | 0.25 | 0.30 | 0.17 | 0.40 |
| all | 1.25 | 1.64 | 1.13 | 1.08 |

So on this processor, the sockets, the cipher and the CRC of a write and its read-back are already half of a server's time. No function of its other code has 1%.

- **Sending is the largest term.** Nearly a quarter of it is the kernel zeroing pages, and a sixth is under `tcp_write_xmit`'s lock, which is probably BBR's pacing timer. `MSG_ZEROCOPY` would remove the zeroing and the copy, but copies on the loopback device. Not built.
- **Keeping files open was not built.** Opening and closing them is 1.8% of a server's time. In a profile where `openat` had 4.5%, three quarters of that was the making of files.
  The look-up that notices a replaced folder would have to stay, and a server would need a descriptor for each of a thousand open objects.
- **A read of part of a stripe is still summed twice**, once against the trailer and once for the wire. The second is now in the cache.
- **A server could seal a stripe where it has read it**, which would save up to 0.08 of a restart. Not built.
- **A node reads a window from memory twice**, for the parity and for the cipher. Only making a stripe at a time, as a strand does, would end that.
