# A save with no waste and no tail

## The problem

[A sixteenth of Cirrus-9](where-the-time-goes.md) sent 1.20 to 1.22 bytes for each one saved, where parity needs 1.125. With separate aggregators it ended with 35 s
in which hardly anything moved.

## The rig

One machine under load cannot show that, so the simulator got machines that take time to move a stripe (`testing/sim/src/world/paces.rs`). Connections take turns, and
sending and receiving share one core. Servers take 134 to 266 MB/s and nodes 320 to 480, or 240 for one in 16. Every speed changes by up to a quarter every
few seconds, with a hiccup of up to 0.3 s. The first dial between two machines takes up to 1 s. Disks take no time, and only the transfer is played.

    cargo run -p sheaf-sim -- --scenario uneven-long --replay 2 --log warn

`uneven` is a quarter of that length, and is a test. `uneven-wide` has 100 servers and 128 nodes. In `slow-sources` one node in 16 moves only 100 MB/s, and every
node's frames are late. The old code takes 69 to 75 s there with aggregators in the job, where the machines took 71 to 82.

**The rig was wrong at first.** It charged the catalog's records as bulk, which beside stripes of 256 bytes stalled every server once a second. With 100 servers that
made storms of hedges, which were chased for a while. Figures marked † are from then: that took about 3% of a server with 25 of them. All figures are virtual time, unless they say otherwise.

## Servers

Means of six seeds, with aggregators in the job, a quarter of the length, and no fault. Bytes are without the index.

| each by itself † | seconds | sent for each saved |
| --- | ---: | ---: |
| before (three seeds) | 18.2 | 1.20 |
| only: hedge after twice the other server's expected wait | 17.9 | 1.17 |
| only: choose servers by their expected wait | 16.3 | 1.136 |
| both, with three waits, and waits compared in quarters of a pace | 16.3 | 1.129 |
| choosing by wait, and never hedging | 16.5 | 1.125 |

**The wrong guess was that hedging is the cause.** It is mostly the symptom. A writer gave every server equally many stripes in flight unless it was over twice as slow, so a slow
server's queue took much longer, and its stripes looked late. Equal waits remove most hedges, and give slow servers less. No writer needs more servers for that.

With the rig mended, the transfer took 1.013 times the least that the servers allow (1.031 at worst), and sent 1.126. With 100 servers it took 1.05 times, and each node dialled 28.
A dead, a hung and a cut-off server each added 0.6 s, with their lost capacity. At full length it took 59.5 and 60.2 s, which is 1.01 and 1.00 times the least,
and the last writer ended 2% and 1% after the median one. The last server's end says little, since any writer's last group reaches most servers.

**Paces mislead a short save.** `long-queues` failed 6 of 48 seeds: what the last save had learned of equal disks was noise, and six windows leave no time to correct it.
Forgetting paces when the writer is idle still failed 5, and believing one after eight writes failed 1. So the old rules hold until a writer has written twelve groups without a break.
The figures above are from before that last step. One seed then sent 1.131 and took 1.03 times the least, at a quarter of the length.

**That step was made on a wrong guess, and `long-queues` still fails about one seed in 25.** The seed that was left failed in just the same way without any of this work. Since disks read back
beside the writes, a save's time is that of its fullest disk, and a crawling server's few parts are rebuilt only once all others have sealed. The save after the fault then takes
0.6 s more on average, and up to 1.3, where 1 is allowed.

| tried | result |
| --- | --- |
| hedging at once the stripes behind one that was given up (in the history, and removed again) | that seed passed, but the mean of 16 stayed at 0.57 s. It was only another draw |
| giving no short patience to a late server that has taken its whole share | one seed had lost 0.5 s to such a needless rebuild. The 33 seeds without a crawl then took 0.76 s more at worst, where it had been 1.02. Kept |
| rebuilding a known late server's parts before the first seal | not built. It should save the second round, about 0.4 s |

**On machines**, one run of the sixteenth at 9688b72b sent 1.129, and gave up 0.3% of its writes where it had been 6.1%. It ended with 4 s behind two slow nodes, which the servers' queues had held to the others' pace.

## Separate aggregators

Machines showed that the tail is a slow *node*, whose large cells began late and were then raced. Means of six seeds like `slow-sources`, with one aggregator killed and one paused.
The six differ by a fifth and more, so steps of under 5% are noise.

| each added to the last | seconds | sent |
| --- | ---: | ---: |
| the new placement only | 59.7 | 1.165 |
| cells that shrink: six of an eighth, then a third of what is left, down to a 64th | 54.8 | 1.156 |
| scheduling by source, with no race where the source is slow (without that rule, 9% more) | 42.7 | 1.137 |
| seven windows for five, out of the room for transit | 42.6 | 1.138 |
| a task pulls into half of those at most | 41.5 | 1.142 |
| help only up to two tasks of a source, and not three | 40.1 | 1.142 |

With four times the delay on nodes' frames, the two further windows gained 6%, and the limit on pulls lost 30%. So that limit now holds only while another task waits for room.
Seven windows from the start failed `long-queues` too, since all were placed before a crawling server had shown itself. Three tasks at once gained nothing.

At full length with those two faults and no very slow node, two seeds took 74 and 85 s, and the last aggregator ended 1% after the median one. Before, six other seeds took 86 to 102 s †, with 4 to 11%.
**In `slow-sources` the last still ends 7 to 30% late**: a node that gives 100 MB/s needs that long for its own bytes.

| not built | why |
| --- | --- |
| freeing a window's stripes one by one, or streaming by stripes | Three times the windows gained nothing in the rig once waits were equal, and on machines a write took 59 ms where a pull took 320 |
| taking the largest task of any queue first | It was built, and gained 4% with even nodes. Going by source does the same, and sees slow nodes |
| smaller cells in the job, or holding back nodes that are ahead | Those cells cannot move, and the rig's tail is 1 to 2%. On machines it was 6%, so holding back is the next thing to try |

## Two open bugs

A leader that dies just before it refuses now has the scenario `death-at-refusal`. Refusals come after 37 to 47 s, and the others must give a silent leader 20 s, so the sum passes 60.
A fix needs earlier refusals, or a refusal that other nodes can record without losing the run. The crawling aggregator is open too: its replays show tasks that fail
now and then, for minutes, because its links to the nodes fall silent.
