# An etcd leader that loses packets

## The problem

A leader that loses 30% of its packets gets enough heartbeats through to stay the leader. Every call to the catalog then waits for
retransmissions. That added about 5 s to the save that it struck, and 5 to 22 s to later ones.

## Options

| option | |
| --- | --- |
| a shorter election timeout | Only reasoned about. A busy machine would then have elections all the time |
| the leader's own member pauses it when commits are slow | Only reasoned about. It cannot tell a bad link from an overloaded cluster, and a pause costs an election |
| **a follower compares the two others, and asks the leader to hand over** | chosen: `catalog/etcd/lagging_leader.rs` |

A member lags if it takes over 125 ms to give its status, which is less than TCP takes to repeat a packet. The leader is asked to hand over once
it has lagged in three of eight rounds, and the other follower in none. That took 0.5 to 0.9 s.

## Figures

Seconds added to a save of about 3.5 s on 24 servers, struck half way, and then to the next save. Each pair is one run, at loads of 50 to 170.

| | added; to the next save |
| --- | --- |
| before | 4.4; 22.6 and 4.6; 0 |
| one connection, and always the same successor | 4.9; 0.5 and 0.7; 0.2 and 0.3; 0.4 |
| the request is sent on three connections | 0; 0 and 0; 0 and 4.8; 9.4 |
| the followers take turns as the successor | 0.5; 0.1 and 0.1; 0.2 and 2.2; 0.2 |

## Wrong guesses

That the request was what got lost. In the run of 4.8 s, six requests in a row to hand over to one follower failed. The leader's own connection
to that follower was probably waiting out its retransmission timer, so now the two followers take turns.

## What is left

Clients stay with a follower that loses packets until one call takes over 0.4 s. On a machine that is starved of processors, a healthy
leader is sometimes moved: that happened in two of three clusters while they started, at a load of 150.
