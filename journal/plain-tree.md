# A tree that a newcomer can change

## The problem

0.2 had small files and clear layers, and was still slow to learn. Its names were private metaphors. The checks lay among the product's crates. The architecture
said that every decision was in `core`, but making durable, reclaiming, hedging and the leader's protocol were woven into async code, and the model was a copy of two of them.
That copy had drifted: it checked an order of reclaiming that no longer shipped. The coordinator had one unit test.

## What was done

- **Words.** The shared types were renamed first, in one commit, so that the rest could be done crate by crate. [The index](README.md) has the old words.
  Two stored strings keep theirs, since stored bytes may not change: the catalog's key `duty`, and the job name `(keeper)`.
- **Rooms.** The checks are in `testing/`, and the benchmarks in `bench/`. The command still links chaos and the benchmark, since a site runs those.
- **Rules.** Each has its entry: [making durable](durability-state-machine.md), [reclaiming](reclaiming-state-machine.md), [hedging](hedging-state-machine.md),
  [the leader](leader-state-machine.md) and [time limits](time-limits.md).
- **Unit tests** beside the code: the coordinator has 33, the store 21, the library 36, and `core` 166.

An invariant could have been an `assert!`, caught at the C interface. But a panic in a background task leaves its call waiting. So `invariant!` returns an error, which
takes the path of any other error. The danger is then that a retry hides it. So it is also logged, and that event fails the simulator and chaos.

## Did anything change?

- **Behaviour.** The simulator's traces were compared before and after each step. They were identical for reclaiming, and for making durable but for 6 of 1,800.
  For the leader 66 of 400 differed. The seven that were read differed in the order of waking within one instant. Each entry lists what was changed on purpose.
- **A second reader**, who wrote none of it, compared the old and the new code and the tests. All 608 tests were still there, none weaker. Two
  differences were real. The root looked for missing ranks in every call, and not only while joining, which was put back. And a malformed answer to a rebuild now fails the save, which is safer. Hedging was not compared.
- **Speed** is [the same](results/redesign-speed.txt): 50.0 s for a series of workloads, against 50.2.

## Where a newcomer stumbled

An engineer who had only the repository was asked why a stale aggregator is harmless in each backend, and to make one small change. The explanation
was right, with the function for each step. The change is the warning about a short lease, with two tests, and is kept as it was written.

| stumble | what was done |
| --- | --- |
| "Nobody writes a byte that is not in its window", yet the flat writer fills gaps with zeros. It looked like lost data | The comment and the architecture now say why those gaps are holes |
| CONTRIBUTING.md named a file from which two functions had just moved | Corrected |
| "Lease" meant two things | The server's is now the *fence lease*, and the glossary has both |
| `SHEAF_SILENCE` was not in the guide to joining, and nothing said whose value sets the lease | Both added |
| "A flat save always has contiguous domains" had an exception | Named |
| `make lint` installs packages as root, and nothing said when to update the changelog | CONTRIBUTING.md says both |
| The architecture's short paths cannot be pasted | It now shows how to expand one. |
| Six comments or constants, in files chosen at random, could not be followed | Rewritten |

Six in about as many files means that more remain. The MPI-IO layer, which had had the least of this work, was read through once more.

## What is left

- The model has no folder, no quorum and no repair, and does not run hedged writes. Those rest on unit tests and the simulator.
- Finding the root, dialling again, and the race between a late seal and its rebuild are still async code.
- Files import each other inside `net/link/`, and in two places in the simulator.
- Nothing was found that a library would do better.
