# The model, and the fuzzers

The simulator samples the orders in which things can happen, and everyone in it is honest. Two
questions are left. Is there *any* order in which commit, fencing and reclaiming go wrong? And can
a message that makes no sense end a process?

## The model

`testing/model` is checked with stateright. A file has checkpoint 1; a job saves over it and
inherits from it; a second job may race. There are two servers, and each save is one mirrored object.

**How much of it is the real code.** A model that copies the rules proves things about the copy.
Using `Fate` and `File` alone would leave out what is most delicate: which keys each swap expects.
So the state holds the catalog's encoded records, and every step runs the real `Ledger` on them. A
swap that gets no answer is kept as it was built, and may land at any later time. Grants come from
the real `Schedule`, which cannot be hashed, so the state holds its history and replays it. The
servers, the coordinator's sequence of steps and the reclaimer are written by hand.

Seven properties must always hold (`promises.rs`). Up to fourteen must each hold *sometimes*, such as
"a rank that gives up learns of success" and "a write gets in under an old lease".

| jobs | grants | restarts | lost disks | stray swaps | ranks that give up | reclaimer | states | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 | 1 | 1 | | | | 105,536 | in the tests |
| 1 | 1 | | | 2 | 1 | | 12,716 | in the tests |
| 2 | 1 | | | | | yes | 78,457 | in the tests |
| 1 | 1 | 1 | 1 | 1 | 1 | yes | 712,321 | in the tests |
| 1 | 2 | | | 2 | 1 | | 754,619 | once |
| 1 | 3 | 1 | 1 | | | | 8,120,705 | once |
| 2 | 1 | | | 1 | 1 | yes | 8,160,833 | once |
| 2 | 2 | | 1 | | | yes | | **not finished** in 400 s |
| 1 | 2 | 1 | 1 | 1 | 1 | yes | | **not finished** in 780 s |

No finished run broke a property. The tests take 15 s on two threads; larger runs are made with
`cargo run -p sheaf-model --example explore`. Everything at once is out of reach, so a bug that
needs, say, a race and a lost disk together would not be seen here.

Each deliberate bug must give a counterexample, of the property that it is expected to break:

| bug | breaks | steps |
| --- | --- | --- |
| `NoFence`; handing work on before the leases lapse | a fenced epoch's writes are refused | 8; 9 |
| `NoDataSync`; `NoFolderSync`; `CommitBeforeSync`; `NoRewrite` | success means durable | 11; 11; 8; 12 |
| `RankGuesses` | one outcome | 9 |
| taking an unanswered commit for a failure | a failed attempt is never visible | 11 |
| committing over any base | one of two racing jobs wins | 20 |
| taking a revoked grant's result | no manifest names a revoked epoch's object | 11 |
| snapshot before listing; ignoring holds | nothing needed is reclaimed | 7; 15 |

The model leaves out reads, the keeper's repair, a rolled-back catalog and the tree of leaders. It
takes a server's look at its lease and the write as one step. In the code a server can pause
between them; the bytes then land in an object that no manifest names.

## The fuzzers

The targets are in `testing/fuzz`, which `cargo test` runs on 38,500 seeded inputs in about 10 s.
`make fuzz` has libFuzzer steer the same functions. A target fails on any panic, also one that a
link catches, on any overflow, and on allocating past its limit.

Random bytes seldom decode, so most targets take an honest encoding and change up to three of its
varints. To reach the handlers, five targets run a whole small cluster in memory through two saves
and a read, and change or inject frames of one protocol on the way, replies as well as requests. One
run in sixteen changes nothing and must read back what it wrote, which guards against checks that
refuse honest values.

### What they found

All but the last row showed on the first run, with seeded input and no coverage guidance.

| target | what happened | now |
| --- | --- | --- |
| walks | a range that ends before it starts made the walk spin without ever yielding | `ByteRange` is checked |
| aggregator, images | a group with fewer stripes than its length needs: index out of bounds | `Group` is checked |
| images | entries out of order hit an assertion | indexes are checked |
| aggregator, images | both ran on until they were stopped; neither has since the checks above | |
| plans | a sketch whose work passed 2^64 made a merge allocate 6.4 GB | the sum has 128 bits |
| plans, tree | sums of hostile tallies and segments overflowed | `Census`, `Tally`, `Segment` are checked |
| floods | one 8 MiB head decoded into as much as 830 MB | lists of large items have limits |
| records | counters and expired numbers overflowed | `File` is checked; counters wrap or saturate |
| aggregator | an aggregator's counts overflowed the report's | `Done` is checked |

Overflows panic only in a debug build; a release build would have planned with nonsense.

The checks are made in decoding (`checked!` and `at_most` in `core/src/codec.rs`), and not where
values are used: there is one place for each rule, and a new consumer cannot forget it. That has a
danger of its own, a manifest that is committed and then refused by every reader. So a writer puts
a manifest to the same test before it stores it.

Reading the code found five more, none of which has a test of its own that failed first:

- A reply that did not decode left its link open, and a leader waited for ever for it to close.
- One `Pull` could name a rank thousands of times, and so close that rank's link.
- A listing could be far longer than was asked for, and a task could name millions of nodes.
- One read could ask the embedded catalog for all its keys millions of times over.
- If a save wrote nothing, an inherited top layer passed for its own. A segment of it that could not
  be mended might then be dropped, where the call should fail.

### Runs

After the fixes, 30 s for each target under libFuzzer, on a machine with a load of 80 on 32 cores.
Nothing failed. These runs are short, and for the live targets hardly more than a smoke test: with
instrumentation a whole cluster runs only 12 to 40 times a second.

| target | runs | edges | target | runs | edges |
| --- | --- | --- | --- | --- | --- |
| frames | 56,647 | 320 | folders | 4,631 | 8,043 |
| messages | 497,288 | 4,500 | records | 28,013 | 2,750 |
| floods | 5,574 | 1,503 | server | 365 | 21,087 |
| etcd | 1,068,396 | 734 | aggregator | 410 | 20,181 |
| cluster_file | 163,418 | 2,650 | tree | 1,210 | 20,230 |
| plans | 9,527 | 2,299 | exchange | 878 | 20,502 |
| walks | 166,855 | 958 | catalog | 660 | 18,460 |
| images | 9,948 | 7,188 | | | |

`make fuzz FUZZ_SECONDS=20` was run again before 0.2, at 3182d24, from empty corpora and with no
sanitizer. All 15 targets passed, with between 328 runs (`exchange`) and 947,326 (`etcd`).

Without guidance (`SHEAF_FUZZ_TIMES=10 cargo test -p sheaf-fuzz`), each live target also passed
10,000 seeded runs, and `images` 30,000.

### What is still open

- One message is bounded, but not always within the contract's limits. A list of small items takes
  up to eight times its size once decoded, and `floods` lets a head allocate 200 MB, room to grow included.
- Many links together are not bounded: each may have 32 MiB of unanswered heads. A rank may also
  describe pieces without end.
- Clients take the catalog's answers whole. 8 MiB of empty items decoded into 419 MB, and at first we
  only took that case out of `floods`. The embedded catalog's answers are now bounded, and the case is
  back. etcd's now have the same bounds, 256 MiB and 524,288 items. `prost` has no such limit, so
  an answer is first decoded into items of no size, which are counted. A unit test covers that, and `floods` does not.
- A key holder can do harm that is no crash: one `Witness` of 2^64 - 1 commits makes every catalog
  look rolled back, for good.
- TLS, HTTP/2 and redb are left to their own projects' fuzzers. The handshake's `Hello` and etcd's
  roll call are small postcard values that no target reaches.

## Later: the model runs the coordinator's own steps

The steps between the first write and the commit are no longer a copy. The model runs `MakeDurable`,
as the coordinator does ([durability-state-machine](durability-state-machine.md)). With it came a
seal that can find parts lacking, a rebuild that can fail, a cell that is saved again, and a hedge of
a late seal. Rebuilding, saving again and hedging must each *sometimes* lead to a commit, and the
state machine must never report a broken invariant.
