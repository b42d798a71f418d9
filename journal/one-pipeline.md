# One pipeline, and one plan of memory

## The problem

A window of a save could take five routes: a strand, a slot of the aggregator's own node, a whole window from another node, parcels of its own
node and parcels of others. A restart had five branches, and strands and fillers besides. The aggregator chose among them, so a new stage had to
be added to each. Memory was admitted by the pool, the arena, the budget of filled windows and the sockets' buffers, each with a limit of its own.

## The options

| | for | against |
| --- | --- | --- |
| **The aggregator asks a node for its share of a window, and the leader decides how its ranks fill it** | one loop; a rank runs the same loop for its strand | the leader must place bytes for ranks that have no slot |
| Slots only | least code | fails without shared memory, under `ulimit -f`, and for MPI-IO, whose ranks are not the leader's children |
| A trait for each route | little to change | the routes stay, and so does the choice |

The first was built. `Saving` is the loop: cut, take, write, seal. What it is fed by is a cell of the job or a rank's own pieces.
`leader/shares.rs` is the only place that knows of both slots and sockets. A restart is the reverse: fetch, give.

**Memory.** `MemoryPlan` derives windows, packets and the number of slots from one figure for the node. Only the pool admits. The arena is an
allocator whose slabs are counted in the pool, so a window is paid for once, whether it lies in a slot or not.

**Aliasing.** A `Buffer` is the only owner of its bytes in this process. It can be split and joined, but never cloned while it is mutable. A slot that ranks
write to is lent by value and comes back only when every rank has answered or the slot is given up for good, so safe code has no reference to it meanwhile.

**Taking.** A rank's bytes come from a `Source`, which copies a batch of spans and may fail. The loan ends only when no batch is running.
Plain memory is one source. An index map or a GPU would be another, and nothing above it would change.

**`SHEAF_SHARED_WINDOWS=off` stays**, but no longer selects a route. Some batch systems add up the resident memory of all processes, and so count
shared pages once for each rank. The guide tells their users to set it. It now only makes the leader use its fallback.

## What it gave

| | before | after |
| --- | --- | --- |
| routes of a save in the aggregator | 5 | 1 |
| branches of a restart in the aggregator, without strands and fillers | 5 | 1 |
| a leader's buffers at worst, with slots | 288 MiB | 184 MiB |
| modules of the data path | 50 | 51 |
| their lines, without tests | 7,303 | 7,165 |

The code hardly shrank. What the routes freed went into fallible sources and the safe buffers.
