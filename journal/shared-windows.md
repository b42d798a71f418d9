# Shared windows

## The problem

A byte went from its rank into a message, through a local socket to the leader, into a parcel, and from there
to its place in the window. On two-core nodes, 0.2 used 1.96 processor seconds a GB, where sending with parity
and checksums takes 0.42. An [earlier try](inside-a-node.md) replaced only the first hop with shared memory, and
gained 2 to 11%. With the aggregator inside the leader, and windows that hold one node's bytes, all the hops can go.

## The options

| | copies on the node, besides sending to the server | a rank is woken |
| --- | --- | --- |
| aggregator in the leader, over local sockets | 4, or 5 if a parcel has several ranks' bytes | for each parcel |
| aggregator in the leader, shared window | 1 | once a window |
| separate aggregator, parcels | 6 | for each parcel |
| separate aggregator, the leader sends a whole shared window | 3 | once a window |

All four are there, and `SHEAF_SHARED_WINDOWS=false` chooses the sockets. Ranks that send their own stripes were
not built. Every rank would need a link to every server and room for a group with its parity, which is more than
its 4 MB, and a rank with little data would write short stripes.

Processor seconds a GB of the ranks and the aggregator together: Cirrus-9, 16 ranks on one node, 1 GB, with the
ten servers on tmpfs and on the same two cores. Medians of three runs, taken in turn, with the range of the later saves.
[Raw results](results/shared-windows.txt).

| | first save | later saves | restart |
| --- | --- | --- | --- |
| `plain` | 0.66 | 0.70 (0.54-0.71) | 0.92 |
| in the leader, sockets | 2.36 | 2.34 (2.09-2.65) | 2.99 |
| in the leader, shared, restart's stripes copied into the window | 1.23 | 1.10 (1.01-1.19) | 1.34 |
| **in the leader, shared** | **1.10** | **1.00** (0.97-1.07) | **1.02** |
| separate, parcels | 4.10 | 3.67 (3.50-4.26) | 3.87 |
| **separate, whole windows** | **2.92** | **2.89** (2.11-2.97) | **2.28** |

The machine was overloaded three to six times, so every figure is too high, and only the ratios mean much: `plain`
takes 0.42 on a quiet node. The third and fourth rows save with the same code, which shows the noise.

Exchanges among 8 nodes, tiny pieces and saves of 4 MB were no slower, within that noise, with two exceptions. The
first save of a job whose aggregators used both kinds of window took 1.4 to 2.4 more processor seconds on 8 nodes. And a
skewed restart through separate aggregators took 7 and 23% longer in two runs. Five more pairs of skewed runs varied fourfold
with the machine's load, and the shared path was the slower in four of their restarts, for about the same processor time. That is
unsettled. If it is real, the suspect is that a heavy node has only four slots for other aggregators.

In a profile of the shared path, over half of the leader's time is the kernel's TCP, and a fifth is checksums and
parity, which read the window from memory. A rank's time is mostly its one copy.

## How it works

**Slots.** Each is a sealed `memfd` of one full window, made when it is first needed. A rank opens it through
`/proc/PID/fd`, which Yama allows between siblings, after checking a random token in its name. If any of that fails, the
node uses parcels from then on. A window gets a slot only if the node holds a quarter of a full window, in pieces of
256 bytes or more on average. That keeps small saves from touching 8 MiB, and bounds the list of places that a rank is sent.

**Huge pages.** Most systems give shared memory none, but `MADV_COLLAPSE` does so anyway. Making a slot takes 6 ms either
way. Mapping it takes each rank 0.13 ms with huge pages and 2.3 ms without, which for 16 ranks and 10 slots is 0.4 s.

**A paused rank.** Only the rank touches the application's buffer, under the same lock as before. What is new is that it
may touch a slot late. A request to a rank is therefore never withdrawn, and holds its slot until it is answered. A link
that closes does not show that the rank is dead, so then no slot is ever given out again. `Flaw::EarlySlotReuse` breaks the
rule. Random faults did not catch it in 3,000 seeds. `--scenario straggler` does in one seed of ten, in saves and in loads.

**A late server.** A stripe that is being received into a slot may stall, and be rebuilt from parity. The rest of it could
then land on the rebuilt bytes before its checksum is checked. So that window is copied to another buffer.

**Two arenas.** Other aggregators wait for a slot, and the link waits with them. If the node's own aggregator could hold those
slots, two nodes that deliver to each other could wait for ever. It has slots of its own, and uses parcels when none is free.

**One message a window.** Stripe-sized messages would either wake each rank eight times a window, or make the leader keep state
between requests. A frame may now carry 16 MiB instead of 2.

## What it costs

- Up to 112 MiB a node, given back 5 s after a call. Every rank's resident size includes the slots that it has mapped, although the
  node gives them up only once.
- A descriptor in the leader for each slot, 14 at most with groups of 8.
- The benchmark now subtracts shared memory from a rank's peak. In a job's first call, that could hide an earlier, passing peak.

## Not done

Parcels of windows that many nodes share still cross the local sockets. Through MPI-IO, four leaders share a node's 128 MB, so
they have no slots for separate aggregators.

## Wrong guesses

- **That a window's length is what was moved.** In a restart, ranks may ask for the same bytes. The simulator found that in
  its third seed.
- **That a process's peak resident size never falls.** The kernel's figure dropped by 0.5 MB when the slots were unmapped, which
  hid half of each rank's private memory from a test.
