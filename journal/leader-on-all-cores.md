# A leader on all cores, and an aggregator beside it

## The problem

[Strands](strands.md) use every core, but each has files, links and an index. So a save has at most 1,024. A larger job fell back on its leaders,
which a launcher binds to one core each. So did `flat` saves, separate aggregators, and restarts from servers on another grid.

## The options

| | files, links and indexes at 100,000 ranks | against |
| --- | --- | --- |
| A strand for each real core | one for each core, so as many as before on large nodes | bounds nothing |
| Strands that keep to a few servers, with one index for the node | files still grow with the ranks | a new kind of segment, and placement that is no longer even after a loss |
| **The leader's threads run on the waiting ranks' cores** | one set for each node, as without strands | a byte is copied on one core and summed on another |

The last was built. When the census finds four groups or more on a node, its leader's new tasks go to up to 16 threads. They may run on
the leader's cores, and on one of each waiting rank. The kernel keeps them within the job's cpuset. Under a limit on memory no thread is started.
On a node of two cores nothing changes, since the leader could already use both.

**It is a step down, and not the same speed.** Beyond 1,024 strands a node is as fast as its windows, as the figures below show.

**Fillers are gone.** They were a way to use the ranks' cores for one kind of restart, with a message, a route and a budget of their own. A thread of the leader now does
the same reads, and the ranks' readers no longer open the same files 15 times. Slabs get their pages side by side, where they took turns under a lock.

## An aggregator on the node

A separate aggregator got its own node's bytes over TCP. It now asks the leader for a slot, reads that with `pread` through `/proc`, and returns it.

| | against |
| --- | --- |
| Ranks fill the aggregator's slots | one job's ranks would map another's bytes, and a paused rank would cost the aggregator a slot for good |
| The aggregator maps the leader's slot, and writes from it | saves one more copy, but a late stripe keeps the slot, and a paused aggregator must cost the leader one for good |
| **The aggregator copies the slot** | one copy, where the socket made two |

The borrower only reads, so the leader may take the slot back after a second whatever has become of it. The answer to the return says whether it had, and the copy is used only if not.
A restart would need the aggregator to write to the slot, so its bytes still cross TCP. So do those of another user's job, at the price of one more message a window.
