# Redundancy, and what is stored

## The problem

A checkpoint must survive any one server, also if another was down when it was written, and also in the
bytes that it inherits. The network is the limit, so every redundant byte is paid for in time.

## Parity

Mirroring puts 3 bytes on the wire for each byte saved, and 8+1 parity 2.125. We did not measure
mirroring: the servers are the limit on real machines, and it would give them 1.8 times the bytes. Groups
are narrower where there are too few servers, and small blobs get fewer stripes rather than tiny ones, down
to a mirror. `parity = 2` gives a second parity stripe, and 16+2 on large clusters ([parity-width.md](parity-width.md)).

## Placing stripes

| | a segment on nine fixed servers | each stripe placed by itself |
| --- | --- | --- |
| index | says nothing of places; repair never rewrites it | names every stripe; repair writes a new one |
| a server that turns slow | holds up every window in flight, or its column is given up and rebuilt at eight times the cost | the one stripe is sent elsewhere, from memory |

We chose the second on paper, because a slow server is far more common than a dead one. A writer keeps
to a neighbourhood of about 18 servers, picks those with the shortest queues, and sends a stripe again
elsewhere when it is much later than the rest of its group. One server at a tenth of its speed adds 6%
in the median ([aggregator-placement.md](aggregator-placement.md)). The price is about 1% of stripes sent
twice under ordinary load.

## Who syncs

The coordinator, once, at the end. An aggregator reports cells that are written but not durable, so its
death afterwards loses nothing. What makes that safe is the *boot*: every write's answer names the life of
the server that took it, and a server seals an object only if it is still in that life. A restart between
write and sync therefore shows as a lost part, and never as a sync that succeeded over a hole.

We tried syncing each cell as it finishes, and it was slower ([domains.md](domains.md)).

## One way to mend

A server lost during a save, a degraded segment that a save inherits, and background repair are the same
code: `secure` has every part confirmed, mends the segments that lack one, and goes round again. Repair is
an attempt that declares nothing. Two cases fall out of that rather than being added. If too few servers are
left for a group's width, the group is written again as narrower ones. If a new segment has lost more than its
parity, its cell is saved again from the ranks. An inherited one cannot be, so until the commit the coordinator
remembers what each was mended from, and goes back to that if the mend is lost ([simulator.md](simulator.md)).

Mending reads eight stripes to write one. On ten servers that is nearly everything written so far, and
pulling only the lost stripes from the ranks again would be cheaper. It would also be a second mechanism,
for a case that shrinks with the cluster: on 256 servers one is in 3.5% of the groups.

Mending no longer waits for a silent server to be given up on ([lost-and-slow-servers.md](lost-and-slow-servers.md)).
But it begins when the transfer has ended, even if the server was lost long before ([full-size.md](full-size.md)).
Beginning at once was considered and not built. The aggregators are the limit during a transfer and also do the
mending, so part of the time would only move. A server that is merely paused would be rebuilt for nothing. And
the schedule would have to take new tasks in mid-round, for segments that may yet be saved again.

## Repair beside a save

While any job has an attempt open, repair runs one task at a time. 48 GB were repaired while another file
was saved five times, 16 GB each, on 32 nodes and 16 servers.

| | saves, s |
| --- | --- |
| before | 4.08, 3.95, 4.11 |
| during | **6.48**, 4.12, 4.42, 4.10, 4.12 |

That is 1% in the median. The first save was 59% slower. The server was wiped at about the time that it
began, and repair, if it found the cluster idle, had six tasks on every aggregator. Repair now has one for
each even then.

We measured that on one 32-core machine only, at `e5af9d7`. `bench/scripts/repair.py` replaces a server under a file of
5 GiB, and starts a job of three 1 GiB saves as soon as the repair has begun. [Six trials](results/repair.txt):

| saves | how many | median, s | range | slower by |
| --- | ---: | ---: | ---: | ---: |
| before and after the repair | 36 | 0.72 | 0.63-0.83 | |
| the first during it | 6 | 1.02 | 0.89-1.10 | **41%** (23 to 52%) |
| the second and third | 12 | 0.80 | 0.69-1.08 | 11% (at worst **49%**) |

**So a short save that meets a repair is still much slower,** by 0.3 s here. The 41% cannot be set against the 59%:
these saves are a sixth as long, and all servers share one disk. The keeper looks for open attempts once a tick, so
presumably much of such a save is over before repair yields. We have not tried it again across a network.

## Reclaiming without a lock

The keeper lists the servers first and reads the catalog second. An object that it listed, whose attempt is
over, and that no kept or held manifest names, can never be named again, because every later manifest is
made from one of those. So a keeper may pause for a week before it deletes, and two may run at once. In the
other order a save could open, write and commit in between, and the model finds that at once.
