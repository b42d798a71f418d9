# A new data path, built and taken out again

43174583 has a faster data path, with its own journal entries, guides and figures. 11ba592f takes it out, because it has not passed `make test`.
`git revert 11ba592f` brings it back.

## What it has

All figures are from an idle 32-core machine with storage in memory, and from three runs unless marked.

| part | entry there | before | after | aim |
| --- | --- | --- | --- | --- |
| ranks write and read their own bytes: 16 bound ranks in `segments`, save | `strands.md` | 1.4 to 1.8 GB/s | 17.1 to 18.4, or 0.81 to 0.83 of the limit | 0.8 |
| their restart | | 2.0 to 2.3 | 14.5 to 16.3, or 0.88 to 0.99 | 0.8 |
| on servers, over `bare`: save; restart | | 0.13; 0.23 | 0.34 to 0.54; 0.44 to 0.70 | 0.7 |
| time over tuned ADIOS2's: save; restart; another grid (one run) | | 8.7; 4.6; 1.9 | 0.59; 0.84; 0.72 | 0.75; 1.0; 0.5 |
| 400 small variables, over ADIOS2 | `many-small-variables.md` | 5.7 | 1.17 | 1.0 |
| 1,024 nodes read by 768: bytes read for each restored | `scattering.md` | 9.3 to 9.7 | 1.00 | 1.1 |
| its processor time over the same grid's | | 26 | 4.5, or 10 in a true all-to-all | 3 |
| the root on 4,096 nodes: processor seconds; descriptors (one run) | `deputies.md` | 8.8; 4,206 | 0.58; 175 | 0.3; 256 |
| 24 servers restarted 1 s apart | `rolling-restart.md` | saves fail | all succeed, in up to 1.9 times the usual | 1.5 |
| seconds added by a paused, hung or slow server | `late-servers.md` | 3.7 to 7.7 | 1.9 to 2.5 | 1.5 |
| a stuck target, on four nodes | `stuck-targets.md` | a hang | 58 saves, at most 1.9 s more | 3 |

## What stands in its way

- Seed 1372 of the simulator's `too-few` is refused after 64 s. Three disks of ten hang during a partial save, and the refusal comes 24 s after the first rebuild.
  Probably something counts as progress at that rebuild, which `Supply::Short` then waits out. That is not confirmed.
- Seed 3665 of `flat` gave a needless `SHEAF_CONFLICT`. Going back had disowned the image of a save that was under way. 43174583 has a fix that compiles, and has not been run.
  That code is the same without the new path, so the bug is [open](../docs/bugs.md).
- The simulator's closes and its other folder scenarios passed in full, and about half of its tests of servers. The other suites ran only in part, and the recorded check only in trials.

## What it gets wrong

- A save with more than 1,024 writing ranks takes the old path, so Cirrus-9 gains nothing yet. Nor do flat, partial, background and MPI-IO saves.
- It adds a route for a byte, and removes none. The stored format has no room for compression yet.
- On one node, unbound ranks restart on another grid 20 to 35% more slowly.
- A leader's memory during a scattered restart with faults is bounded only by arithmetic, and could pass 128 MB.
- Restarts that go round the servers without end fail 11 seeds of 100. A stuck target that holds one of Sheaf's small files still blocks a save.
