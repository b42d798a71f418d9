# Saying who was late

## The problem

A report's phases begin when the last rank enters. So a save that took the application 5 s, because one rank was late, was reported as 0.05 s.
And a slow disk showed only as a long transfer.

## The rank

Nodes share no clock. So a summary carries its last rank, and how long the first had then waited. Each leader notes when each summary
arrives, by its own clock, and merges them (`core/summary.rs`). That costs a few bytes and no message. A save of arrays that the library
must repeat keeps the wait of its first call.

This replaces a log line in each leader, which named only its own child, so that a reader had to follow the lines down the tree.
A leader that is itself paused makes the last rank below it look late.

## The server

| option | |
| --- | --- |
| each writer times the servers, and its task's result says so | Only reasoned about. Hundreds of writers each see a little, and their waits overlap |
| **each server says for how long it had the attempt's writes** | `coordinator/slow_disk.rs`. One that had them half as long again as the median is named |
| **the time for which a seal, a confirmation or a rebuild was about that server alone** | This finds one that is dead or silent |

The servers are asked only after a transfer of half a second or more, and nothing waits for them. A server that the writers have worked
round at no cost is not named. Nor is one whose link is slow but whose disk is not, unless its seal is late.

## The file

In a folder it is the file that the coordinator gave up after the longest wait. A rank's own file, which its leader replaces, is only logged.
