# A job outlasts its connections

Promise 7 lets a job be lost only when a rank dies, or is silent for 20 s. Three things lost jobs without that:

- **A reset.** A TCP connection between two leaders that was reset counted as a death.
- **TCP's back-off.** Before Linux 6.15, a connection that is cut for 13 s next retransmits at about 25 s.
- **Outages in turn.** Silence was measured on the link. One node out from 0 to 19 s and another from 15 to 34 s made 34 s.

The simulator excused the first and the third, and did not have the second. Without the excuses, 147 of the first 5,000
seeds of `jobs` failed, and 472 of 700 of the new scenario `outages`. That is nearly all that have no death in them.

## Reconnecting

| option | verdict |
| --- | --- |
| Number the frames, keep them until they are acknowledged, and replay them on a new connection | Exactly once, for any request. But it is a second TCP, with buffers to bound, for eight kinds of small request |
| **Send the request again, and make it safe to repeat** | Only `Arrive` and `Attach` were not. Each now carries a random number, which tells a repeat from a second process |
| Only the child dials | A parent must dial anyway, to tell a killed child from a reset without waiting 22 s |
| **Either end dials** | Both may succeed at once, so each end keeps its two newest links |

A leader now listens for as long as it lives, which costs one descriptor and one port. A refused dial shows that the
process is gone, so a kill is noticed one dial later than before. A leader also dials after hearing nothing for 3 s, and
so does not depend on when the old connection retransmits. The code is `neighbour.rs` and `reconnect.rs` in `sheaf/leader/`.

An edge of the tree is known by a random number, and not by the address. If a leader dies while joining, another rank of its
node takes over, and may get the same port.

## Whose silence it is

Reconnecting does not help with outages in turn, since the two nodes are never both in order.

| option | verdict |
| --- | --- |
| Count only the time in which this node is in order | B is out, then A, then B again: A adds up two outages of B |
| Each leader writes to the catalog that it is alive | Exact, but a new stored record, and writes from every node when the network is in trouble |
| Start again after any outage of this node | A pause of 2 s at a dead node's neighbour would delay the outcome to 44 s |
| **Start again after a cut, or a pause of over 7 s** | Such a pause already takes the outcome to 30 s. A shorter one hides nothing, since the kernel keeps what arrives |

A leader knows that it is cut off when neither the catalog nor any other neighbour has answered for a second. It asks them only
while a neighbour is quiet. Whoever is to blame, no neighbour is waited for longer than `SHEAF_LATENESS` (`silence.rs`).

My first rule was that no pause matters while a link is open. 19 of 5,000 seeds showed that a link may look open although
the other end has had a reset.

The simulator held a frame back if a cut began before a paused process had read it. A kernel would have had it already, and the
rule for short pauses rests on that. So frames between nodes that have arrived before a cut now stay arrived.

## A coordinator without a catalog

Promise 2 has it wait. But it could not renew its lease, and maintenance declared the job lost after 30 s. Without the excuse for
that, 8 of 10,000 seeds of `jobs` failed, one of 4,000 of `drafts`, and all 300 of the new `no-catalog`.

| option | verdict |
| --- | --- |
| Maintenance asks the root before it gives up | Whoever cleans up must be able to dial the job. The owner of a draft does not listen at all |
| Every leader renews during a call | Thousands of writers of one key, and they would keep a dead coordinator's attempt open |
| The coordinator asks another leader to renew | Needs no server, but does nothing for a job on one node, or for a draft |
| **It asks leaders first, and then servers** | One request, `Renew`, which is good for one renewal |

It asks only while it cannot even read the catalog, which it tries every 2 s. Asking whenever a renewal is late would not cover the
commit, during which nothing renews. The code is `coordinator/proxies.rs`, and chaos has a drill for it.

The simulator still lets a long cut from the catalog excuse `PEER_LOST` if no server can be reached at some moment of it. That is wider
than need be when the job has other nodes, so `no-catalog` demands success in just that case.

## What is left

- A cut between two nodes, which both reach everything else, cannot be blamed on either. It counts as an outage of both.
- A firewall that answers *new* connections with a reset looks exactly like a process that has ended.
- A job is still lost if a pause of under 7 s covers the whole break between two outages of its neighbour, and in that
  break the connection is stuck, or reset at the far end only.
- On a kernel before 6.15 nothing was run. The simulator's case `Stuck` and `e2e/reconnecting.rs` have connections that never move
  again, which is worse.
