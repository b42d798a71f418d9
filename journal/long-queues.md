# What a fault costs the next save, behind long queues

## The problem

Since servers [read back beside the transfer](no-phases.md), the test of `long-queues` failed 2 of its 48 seeds. It lets a fault add 2.5 s to a save of 6.1 s, and 1 s to the next save, by a new job.

Logging each call to each disk showed that the disks are busy all through such a save. So it takes as long as its fullest disk, at 0.1 s a stripe, plus whatever is begun only after that.
The next save cannot add less than about 0.35 s while a server is out: 0.25 s for the missing disk, and the rest for maintenance and the catalog's copy, whose bytes count 256 times over beside stripes of 4 KiB.

## Five causes, and their fixes

| what the trace showed | the fix |
| --- | --- |
| **A restarted server scrubs** what it started with, from 4 s after its boot. That put 9 to 12 more stripes on one disk. The reclaiming that we had blamed in seed 36 moves no stripes | The scrub rests while calls use the disk, for as long as it can and still end within its period, and 10 s a stripe at most |
| **Writers owed stripes to a server that had been away**, since they break ties by how many they have ever placed. It got 60 where the mean was 54 | Once a writer is idle, no server is owed more than one |
| **A crawling server's few parts were rebuilt only after all others had sealed**, when most disks had been idle for 0.3 s | If writers have found it late and it has under half of the usual share, the race begins with the question. An aggregator also reports a server that it found late in the save before |
| **A crawling server went on reading back the save before**, which had been committed without it: 13 to 18 stripes, or about 3 s | Unasked reading ends with its attempt |
| **Needless copies were written, and read back.** A hedge stayed in its queue until the whole group was stored, which took seconds if one stripe was on a silent server. One save wrote about 35 of them | A copy is withdrawn as soon as its stripe is stored |

## Figures

Simulated seconds that are added to the next save: the mean, the 90th percentile, and the worst. Any change redraws the seeds, so the rows are different samples.

| | seeds | fail | crawl | cut off | loss of power | restart |
| --- | ---: | ---: | --- | --- | --- | --- |
| before | 96 | 2 | 0.56†; 0.78; 1.05 | 0.49†; 0.62; 0.87 | 0.49†; 0.71; 0.72 | 0.28†; 0.80; 1.03 |
| with the scrub and the early race | 72 | 0 | 0.51†; 0.65; 0.78 | 0.58†; 0.65; 0.76 | 0.53†; 0.72; 0.76 | 0.28†; 0.45; 0.82 |
| and nothing owed | 240 | 0 | 0.52; 0.68; 0.98 | 0.51; 0.67; 0.84 | 0.54; 0.67; 0.76 | 0.27; 0.45; 0.53 |
| and the report, and the end of reading | 400 | 0 | 0.52; 0.71; 0.99 | 0.52; 0.65; 0.95 | 0.52; 0.68; 0.77 | 0.28; 0.48; 0.54 |
| **and withdrawn copies** | 400 | 0 | 0.51; 0.65; 0.92 | 0.50; 0.63; 0.76 | 0.52; 0.64; 0.86 | 0.30; 0.46; 0.93 |

† is a median. The report and the end of reading show no gain in these figures. They remove waste that two traces had shown.
To the save that it strikes, a fault now adds 0.8 to 1.2 s on average, and 2.03 s at worst.

**The margin is about four standard deviations, and no more.** The worst of 400 is 0.07 s within the limit, so a rare seed may still fail. What is left is that twelve writers place their stripes without
knowing of each other, so the fullest disk has up to five more than the mean. To cure that, a server would have to say in its answers how much it has yet to do. That was not built.

## What lost

| tried | result |
| --- | --- |
| Reading back one stripe at a time while the same save's writes wait, so that the transfer ends early and all else hides behind the reading | The transfer took 3.9 s in place of 5.3, and the save as long as ever. A lost server then added up to 2.9 s, and 3 of 72 seeds failed |
| An idle writer forgets all that it has placed | No better than owing one stripe, in 60 seeds |
| It forgets its paces too | 11 of 72 failed, with 47 to 64 stripes a disk. A writer can be idle before the last group of a save |

## At scale

- **Rebuilding during the tail, and repeating a stalled seal sooner, were not built.** The early race needs the finished manifest, and a server that was late with its writes. Neither case has both.
- **The read-back of 6,713 requests** is almost surely 216 servers in up to 32 batches each, which is how the coordinator asks once it has seen a restart. No server had restarted.
  But a client closes its link to a server whose disk has hung, the seal then finds that link broken, and the server's next answer counts as a return from a restart. This was found by reading the code. It was neither reproduced nor fixed.

## An older fault that the redrawn seeds showed

In seed 39 of `long-calls`, a restart with a node paused for 10 s took 151.6 s, where 150 are allowed. We first blamed the changes above, but its cause is older.
A node's read of what it had saved is divided if it has many segments, and its bytes were then spread evenly over its whole band, although they lay in one third of that.
So the middle parts seemed three times too small, and an outer one four times too large. The pace of that one made the others overdue, and idle nodes raced them six times, on disks that were full of work.
The bytes are now spread over the node's own segments, and that restart takes 134.0 s. Three races remain in it, which end within its first 43 s.
