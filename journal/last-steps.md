# The last steps of a call that commits nothing

## The problem

About one seed of `jobs` in 5,000 to 10,000 broke promise 7, and so the suite passed only by its choice of seeds. The replays:

| where | what happened | the kind |
| --- | --- | --- |
| `jobs` 23162 | A save lost its race. Its coordinator looked for a quorum for 4 s, a node was cut off meanwhile, and the warning stuck half way for 22 s. The catalog restarted, and rank 0 waited for ever, for an outcome that it had never sent | a short window, stretched |
| `outages/rank_dies_before_an_outcome_has_its_copies` | A paused rank held the roll call, between the look for a quorum and the record. The quorum went, and rank 0 died | the same |
| `jobs` 18453 | After 32 s without enough servers, a commit found a conflict, and gave the quorum 24 s of its own | waits that add up |
| `too-few` 1372 | Three disks hung for 40 s. One empty task then succeeded, and the others got 24 s to fail | the same |
| `paused-refusal` | A refusal took 50 s, and a pause of 19 s came on top | no slack |
| `jobs` 10909 | The only aggregator took up to 3 s a frame, and a save ended after 85 s | the checker was wrong |

## No rule closes the windows

We looked for one rule that removes the first kind, and believe that there is none. A call that saves nothing ends with its own outcome, or with `SHEAF_PEER_LOST`.
Suppose that there is no quorum, so that the catalog may forget anything at a restart, and that a rank which has lost rank 0 can ask only the catalog.
Ranks learn things one at a time. So between "every survivor takes `SHEAF_PEER_LOST`" and "every survivor takes the outcome" there is a state in which a rank cannot tell
which of the two another has taken and left with. It must wait, or guess. A further round only moves that state.

| option | what is wrong with it |
| --- | --- |
| always warn, and never wait for copies | A healthy cluster gets the worse window too: rank 0 dies, the catalog restarts, and ranks wait for ever |
| the warning carries the outcome, as in a folder, and a warned rank records it | A folder forgets nothing. Here a rank that was not yet warned would then be the one in doubt |
| a rank in doubt always waits for a quorum | No wait is for ever, but one death in the window is enough, with no restart |
| **keep both ways, and let nothing that can take long lie inside either window** | chosen |

Only the last was built.

- The look for a quorum is made again if the roll call or the catalog has taken longer than four such looks and 250 ms. The copies get as long, where they had 4 s.
- A warning always follows a plain roll call at once.
- A commit that does not fit records nothing, and no longer counts as a proposal. So rank 0 knows that the call has no outcome, although it was warned.
- Once the copies are there, the coordinator says so in the catalog before it tells anybody. Without that, one fresh seed of `jobs` in 37,000 lost rank 0 and the quorum just then.

Each window now needs two independent faults, the first of them within a few round trips. A healthy save sends nothing more. A join, a read and a failure make one more swap.

## Slack in a refusal

| change | `paused-refusal`, without the pause |
| --- | ---: |
| before | 50 s |
| a refusal looks for a quorum for 1 s, not 4 | 3.5 s less, by the limits |
| disks that stall together get 32 s, not 40 | 8 s less |

The second is a real cost: a stall of many disks that lasts 32 to 40 s now fails the save. But 40 s, 4 s to notice and a pause of 19 s do not fit in a minute.
A server that crawls still has 40 s in which to show it, which the model needs.

- A shortage that the coordinator has watched for 24 s is no cut of its own. A pause after that no longer adds the 8 s of settling.
- Tasks that fail after the attempt has stood still for hung disks get 4 s, not 24.
- A conflict waits for its quorum only for what is left of 24 s since the attempt first lacked anything, and for two tries at least.

The shorter limit exposed another fault. Until its attempt was open, a coordinator did not notice that it was cut off from the catalog, and took its own cut for a lack of servers.

## The slow aggregator

Promise 7 gives a time to an error "once too few servers are left", and to an outcome after a death. It gives none to a call that succeeds, or loses a race, through a slow aggregator which nothing can replace.
The checker already allowed for slow servers. It now allows for an aggregator too, only for the time in which every listed one was slow or out, and never for a refusal.

With a larger file, about one such call in 200 is refused after minutes, when the aggregator's links keep falling silent. That is open: see the scenario `crawling-aggregator`.

The scenario `late-ends` plays the first three rows and the last. Before these changes its three cases failed in 99 of 101 seeds. The fourth row is a test in `core/retry/tests.rs`.

## The simulator's own time

A profile is flat: a seed of `jobs` takes 0.08 to 0.11 s, a fifth of it in the allocator, and no function has over 5%. mimalloc, together with not setting a timer anew at each poll, saved 4%. Only the second was kept.
