# The root of thousands of nodes

## The problem

For a small save on 4,096 nodes the root used 3.7 to 7.3 processor seconds, 4,206 descriptors and 131 MB. It sorted all aggregators
for each grant, looked at all grants after each event, dialled every node, and sent each the list of all nodes.

## The schedule

It now keeps its aggregators in ordered sets, and its grants by deadline. The choices are the same, with one exception. Deadlines depend on the
median pace, which moves with every result. With more than 64 grants running they are worked out anew only when it has moved by a sixteenth.

## The links

| option | |
| --- | --- |
| one order down the tree, and each node cuts its own work | the least work for the root. But it is a second way to grant, fence and race, for gathered saves only. Not built |
| grants through the tree's links | the tree repeats a request over each new link, and a grant must never run twice under one epoch. Not built |
| **a deputy for each group of √N nodes** | it uses the root's own pool of links, and sends each task at most once |

The price: a deputy that falls silent for 4 s costs its whole group their running tasks. The root then dials those nodes itself, for the rest of the run.
Jobs of up to 64 nodes have no deputies.

## Measured

One idle 32-core machine played all nodes, in a folder. The two changes were measured only together. Descriptors and memory are the deputies' gain.

| the root | processor s, first save | processor s, restart on the same grid | descriptors | anonymous MB after the save |
| --- | ---: | ---: | ---: | ---: |
| 4,096 nodes of 244 KB, one run: before | 8.8 | 3.4 | 4,206 | 93 |
| after | 0.58 | 0.34 | 175 | 30 |
| 1,024 nodes of 2 MB, four runs: before | 1.39-1.45 | 0.55-0.64 | 1,134 | 34-39 |
| after | 0.29-0.32 | 0.20-0.23 | 143 | 21-23 |

The save on 4,096 nodes took 1.6 s instead of 7.3. The aim of 0.3 processor seconds is missed: the root still sends one grant, and takes one result, for each node.
