# Hedging as a state machine

## The problem

When to rebuild a stripe instead of waiting for it was decided by nested `select!`s, with a future for each wanted stripe
and shared futures for the fetches. It had hung twice on a stuck disk ([hung-disks.md](hung-disks.md)): a single stripe
waited for half of itself to arrive, and a rebuilt stripe did not count as having arrived. Both were mistakes in a rule, but the rule
could only be tested through links and stand-in servers, one order of events at a time.

## The design

`core/hedge/` has two state machines. `GroupRead` is asked for its next action (fetch, start a timer, reserve memory,
rebuild, wait, done) and is told each result. `GroupWrite` does the same for writes. The store carries the actions out
in one loop each. Before `GroupRead` says to wait, it checks that it waits for something, that no late fetch could still be
hedged, and that a timer runs for every fetch that can be judged.

| choice | the other option, which was not built |
| --- | --- |
| the next action is computed from the state | a queue of actions is one more allocation, and one more thing that can disagree with the state |
| the machine holds the fetched `Bytes` | with only their numbers, slicing and the checksum of a rebuilt stripe would stay in async code, unchecked by the model |
| timers are actions | with deadlines in the state, the model would have to explore clocks |

## The cost

One read of one group from stand-in servers in the same thread, with stripes of 1 KiB so that the bytes cost nothing. The
figures include the links and the servers. Time is processor time, the least of 45 runs of 2,000 reads, in a debug
build with optimisation on a busy machine.

| read | µs before | after | allocations before | after |
| --- | --- | --- | --- | --- |
| 1 stripe | 4.6 | 4.5 | 37 | 32 |
| 8 stripes | 32.5 | 27.9 | 249 | 193 |
| 8 stripes, one server dead | 38.7 | 30.5 | 277 | 205 |
| 16 stripes | 67.9 | 57.1 | 492 | 379 |

We expected the scan of all wanted stripes for each action to cost something. It costs less than the boxed and shared futures did.

## The model

`testing/model/tests/hedging.rs` runs `GroupRead` itself, for groups from 1+1 to 4+1 and from 1+2 to 3+2. It starts from every run
of data stripes and every one or two whole stripes, with up to one more faulty server than there is parity: suspect, lost, broken, down
or stuck. It then takes answers, timers and memory in every order: 2.1 million states, in 5 s.

We put bugs back, with the machine's own checks of its waiting removed, to see who else finds them.

| bug | unit tests that fail | the model |
| --- | --- | --- |
| no timer for a single stripe | 2 | finds it |
| a rebuilt stripe does not count | 1 | finds it, with two parity stripes |
| a late source is not hedged | 1 | finds it, with two parity stripes |

`GroupWrite` has unit tests and the simulator, and no model.

## Where a read still waits

The model excuses two cases, and finds both if the excuse is removed. The old code had them too. In each the read waits
until the stuck server counts as down, which takes `suspect_after`, or until the request's deadline if that server says that all is well.

- More than half of the wanted stripes are stuck, such as two of two or of three with double parity. Too few arrive
  to compare the rest with. A fixed limit would close this, and would also start rebuilds whenever all servers are busy.
- A stripe's server is suspect but works, and the rebuild needs a source that is stuck. The suspect is asked only once the
  rebuild has failed.

## What changed

Three details, none of which a caller can see except in time. A suspect's stripe that another rebuild has fetched is used at once.
All answers that are ready are taken before a timer is acted on. A request for memory is no longer withdrawn when the late stripe arrives, but
only when the read ends.
