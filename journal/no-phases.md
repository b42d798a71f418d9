# A save on servers has no phases

## The problem

A save was written, then sealed, then read back. With disks that read as fast as they write, half of its time was the read-back.
A fault in that half cost 12 to 43 s of a save of 33 s, since no reading outlived a broken link, and no open object outlived its server's process.
One orderly rolling restart had a save written three times, and failed it on disks of the guide's size.

## What was built

**Servers read by themselves.** Twice a second a server takes up to 16 objects with the most unread stripes, syncs each, and reads those stripes.
It remembers what it has read for each attempt. The coordinator's request, `ReadBack`, reads only the rest, so asking again costs nothing.
No message is added, and the root does no more than before.

**Receipts.** Before it answers a write, a server appends about 150 bytes to a file of that attempt, through the page cache. It adds a receipt for each seal
and each stripe that it has read, and syncs the file twice a second. The next boot resumes the open objects from these, and writers go on under the same names.
So SIGKILL loses nothing, and a loss of power only the objects that were written in the last second. SIGTERM syncs all first.

**Only the writer can tell whether a resumed object is whole.** Counting bytes is not enough: a hedged write that nobody heard of, or later writes, could make up for one that is lost.
So each answer says how far the object has come, and what the boot began with. The writer names the last boot only if each began with all that the one before had answered (`core/durable/boots.rs`).

**A rebuild races the return** of the servers that it does without, and a server that is away is not given up while others are still waited for.

**A dead job's room in a folder.** Telling a dead job from a slow one takes 30 s of watching. That now begins when the next job has read the file, and changes nothing until a save needs the room.
The first save then frees it before it writes, in `segments` too. A save that comes at once after its job's start still waits. Ending the dead save sooner would end a paused one too.

## Figures

Ten servers with ext4 on disks of the guide's size, which the kernel paces to 3 MB/s each way. 800 MiB from 12 uneven ranks on 4 nodes, `keep = 1`, each read back and checked.
The new build is not optimised. The machine's load was 100 to 600 on 32 cores, and each figure is one run, so allow 2 s. The target asks for 20 moments, and these are three to five.

| | before | now | target |
| --- | ---: | ---: | ---: |
| no fault | 67.1 s | 36.3 s | |
| a save over its transfer; with links of 3 MB/s and disks of 6 | | 1.05; 1.01 | 1.05 |
| a reset of rank 0's node adds | 30 s | 0.1 s at most | 2 |
| a server is killed, and is back in 3 s | 45 s | 0.4 to 5.1 s | 5 |
| it loses power, and is back in 3 s | | 3.9 s | |
| it is lost, and its host refuses connections | 10 s | 2.8 to 5.9 s | 6 |
| it is lost, and its host is silent | | 6.8 s | 6 |
| two servers are killed in turn, each for 5 s | fails | 4.6 s | |
| an orderly rolling restart: bytes written over a healthy save's | 2.8 to 3.5 | 1.06 | 1.1 |

The old build was struck at nine tenths of its save. The resets, and the links, were timed before the last changes to the hedge.
A loss costs about what its share takes to write again, which is 3.5 s here. A silent host also takes 4 s to be given up.

## Not built

- **Rebuilding beside the transfer.** It still begins when the transfer has ended, though no longer after a read-back. Where links or disks are the limit the same bytes must cross them anyway, and a late loss leaves nothing to overlap.
  It would hide an early loss behind a long tail.
- **Reading back after the outcome.** Where reads and writes share a disk that is the limit, a save still takes twice its transfer: 274 to 283 s in `timed-long-calls`, as before.

## Options that lost

| option | why not |
| --- | --- |
| The coordinator has each finished task sealed and read | a message for each task and server. A strand is one task for the whole save, so nothing would overlap |
| The writer has each segment sealed as it ends | the same, from the nodes |
| Writes name the objects that have ended, for the server to seal | no further messages, but no use for strands. It would save a server about 1,100 seals at the end of the full size, where a sixteenth measured 0.1 to 0.6 s for all its seals |
| Seal on SIGTERM, as was first planned | a sealed object takes no more writes, so each restart would rule its server out for every running segment, and groups would narrow in a roll. It does nothing for SIGKILL |
| A new object for each boot, or for each second | parts would grow with time, to one a stripe |
| The coordinator polls for what has been read, in place of receipts | keeps no open object through a restart |

These were reasoned, and not built.

## What went wrong on the way

- **Rounds with a barrier.** A round first waited for all its objects, so the disk read nothing during the syncs. On disks of 3 MB/s each way, 6.6 s were left after a transfer of 34 s. Rounds now overlap.
- **Healthy disks were called hung.** At 3 MB/s each step of a sync queues behind four stripes, and the whole took over 4 s. A sync that nobody waits for now counts as a stall only once a seal has come.
- **Receipts ate the reserve**, as a test with stripes of 64 bytes showed. They now wait in memory while the disk is full.
- **Hedges began too soon.** With only a second of work left, healthy servers differ by more than the hedge allowed. In about one healthy save of three a whole share began to be rebuilt. Once a single lost part had a slightly late server passed over,
  which cost 27 s. A server now gets about half the time of its rebuild, and is passed over only if much is lacking anyway.
- **A write that was given up spoilt a resumed object**, by giving it the new boot's name, of which its writer never heard. The seal now takes the earlier name.
- **Revisions of drafts were read back**, which their close does again. A server now learns from the catalog that an attempt is one.
- I first feared millions of parts at the full size. A writer keeps to 27 servers, so there are about 440,000.

## Two things that the simulator found afterwards

- **A server that is killed without end spent each boot on reading.** Once a kill [voided its reads](review-of-the-data-path.md), about 50 of 300 seeds of `timed-roll` were late, where its test allows 20.
  Putting off the reading of resumed stripes for 8 s after any restart left 23, and made two seeds of `long-queues` late after a single restart. Putting off all unasked reading, and only from a save's third boot on, left 17. Together with receipts that serve for the seal, it leaves 8.
- **An aggregator rested for 2 s after it had already waited 4 s for a silent node.** That made 2 of 200 seeds of `silent-node` late. The wait now counts as rest, and none is.

## Still failing

Both forms have since been [traced and fixed](long-queues.md). The guess about the second was wrong.

Seed 32 of `long-queues`: the save after a disk has begun to crawl takes 1.05 s more than a healthy one, where 1 s is allowed. The crawling server has three parts. Its hedge can begin only once the others have read back,
and with its new round it takes 0.57 s. A shorter wait for a server that writers have found late did not change that seed. Other builds showed it in two seeds, with up to 1.28 s.

Seed 36 has a second form. A server restarts, a rebuild of its share is begun and given up, and 117 objects are reclaimed during the next save. That save's transfer takes 6.84 s in place of 5.40,
and it ends 1.03 s late. That the reclaiming is the cause has not been shown. The test is unchanged, and fails.
The likely remedy for the first form is to rebuild the parts of a server that is known to be late before the first seal. It has not been built.
