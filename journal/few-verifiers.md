# Verifying a restarted catalog with a few servers

## The problem

No server follows a catalog that has restarted until somebody has verified it, by asking all servers. Every server did so itself, over new
connections, and again if it got too few answers in a second. That made 41,200 connections with 200 servers.

## Options

| option | |
| --- | --- |
| only the maintenance server verifies | Only reasoned about. Its record is in that catalog, and it may be dead or cut off |
| servers take turns by number | Only reasoned about. Dead servers at the front delay all calls, and if verifying fails for long, all have their turn |
| **at each try, a server verifies with a chance of 8 in N, and otherwise waits a second for another** | chosen. It has no state, and works whichever servers are left |

Who asks has no bearing on promise 8. A verifier still asks every server, by the same rule. Each server still compares the catalog with its
own copy, and marks it as outdated by itself. With half the servers dead, a second passes without a verifier about once in 50 times.

## Figures

`bench/yardsticks/crowd/catalog_restart.py`, one run each. The first was starved of processors, so its tries timed out and were repeated.

| | servers | load | connections | servers' processor s | the next save, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 100 | 160 | 27,042 | 56 | 8.1 |
| after | 100 | 57 | 612 | 4.6 | 0.3 |
| after | 200 | 119 | 1,693 | 15 | 0.8 |

## What is left

A server that starts with a checkpoint that is no longer kept still asks all others once, and so does each that takes over an earlier version's catalog.
