# A node that wants all of a range reads it as it lies

## The problem

On one node, [a restart of short runs on other ranks](layouts.md#on-an-idle-machine) took 3 to 59 times as long as ADIOS2's, and up to 4.9 times as long as before layouts.

A profile with 16 ranks showed why. Since layouts, tiny pieces have fingerprints, and a node that reads the whole file has the fingerprint of the node that saved it. So the planner made one task
for the node, no rank found a strand, and one walk listed, sorted and laid out all 16.8 million pieces. The busiest core had 1,075 of 2,835 ms. Before, eight tasks had done that side by side.
Each window then read each segment's index up to three times, one segment at a time, and its bytes crossed the ranks' sockets.

## The options

| | for | against |
| --- | --- | --- |
| eight tasks again | one line | it would only restore 800 ms, and still sorts every piece |
| routes: join each stored list with each reader's, and keep that for arrays which share both | nothing is decoded for later arrays | a route takes 8 bytes or more a cell, and the join is itself a merge. Plain pieces gain nothing. Not built |
| **sheets: a window that has its range as the file does** | the join is an address. Each side reads only its own list, once | it reads all of its range, so it suits only a node that wants nearly all of that |
