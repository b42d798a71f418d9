# The catalog as an index

In 0.2 the catalog was the only copy of what a checkpoint is. Servers kept a count of commits, so a catalog that was one
commit old was refused, and then nothing could be read ever again. The count was checked in eight places, each before
the read or swap that it vouched for, so a caller that was paused in between got past it. An old cluster file could empty
two servers, lower the parity, or drop checkpoints. All of these were reproduced with real processes.

## What the servers keep

| option | why not |
| --- | --- |
| Find commits by scanning the servers for manifests | A manifest is written before the commit, so a failed attempt has one too. A removal leaves no trace |
| The coordinator pushes each file's record; the highest version wins | Two histories can both have version 5. A paused coordinator can push a commit that the catalog has forgotten, after its ranks were told of failure. Removals need tombstones for ever, and a replaced server needs its own catching up |
| The same, with a vote on each version | That is Paxos among 256 servers, beside the etcd that we already have |
| **The catalog has a log; servers pull it** | chosen |

These were weighed by reasoning, and only the last was built. Every change that must survive appends `log/INDEX` with a
random nonce. A server reads what it lacks, but only from a catalog whose log has the server's own last nonce. Otherwise it
marks the catalog as outdated, in the record that every transaction reads. Pulling gives four things at once:

- A server takes only what the catalog has now, never what a paused process remembers.
- A server that was down or emptied catches up by itself, so the keeper has nothing to repair.
- A copy is the whole state at one point, so a removed file is simply absent. There are no tombstones.
- The log says what has changed, which is what [maintenance](maintenance.md) needed.

The check is now in one place, `Ledger::try_change`, and comes *after* the swap. The records of runs are copied too, so a
job that joined after the backup finds its outcome once the catalog is recovered. Open attempts are not: their fences and
holds are lost, so they fail with `SHEAF_UNAVAILABLE`, and the job goes on.

**The price.** Every logged change compares and swaps one key, so changes of different jobs take turns. Each server reads the
catalog once for each change, and once a second. A save waits for two syncs on a quorum, where 0.2 waited for one.

## One rule: quorums that intersect

The first design let a commit through on parity + 1 failure domains when no quorum answered, took silence for consent in every
other answer, and had five special cases for when a server may follow. Three ways to lose a checkpoint or give a wrong answer
were left. A new scenario, `partition`, cuts off some servers, rolls the catalog back, and cuts off the others. The old code failed
26 of its first 811 seeds, and with real processes it told a job that a saved file had no checkpoint (`e2e/quorum.rs`).

Now **a change is reported only once a quorum has it, and a catalog is believed only once a quorum has been compared with it**
(`core/quorum/`). A recovery needs the same answers, and names the servers that it lacks.

- A quorum is `(D + parity) / 2 + 1` of the `D` failure domains, but at most `D - parity`: 2 of 3, 6 of 10, 130 of 256. A domain's servers
  [share its vote](#racks-of-two). Counting servers would let one large rack stop all commits.
- A server that has just started may be a holder that lost its disk, so up to parity of them are [not counted](#old-disks-in-a-small-cluster). The tests try every set of servers in
  every layout of up to eight.
- A healthy commit waits for no more than it did, and on three servers for two syncs in place of three.
- A save needs its quorum when it opens, and looks at its links again before the swap. So too few servers give
  `SHEAF_UNAVAILABLE`, and not a wait.

| how a caller knows that the catalog has lost nothing | why not, or why |
| --- | --- |
| a quorum confirms every answer | with most servers down, the death of a rank would have no outcome, against promise 7 |
| nobody objects | the old rule. Those who could object may be cut off |
| **a quorum confirms the answer, or has confirmed this incarnation of the catalog** | a catalog can go back only by starting anew, so once is enough |

The embedded catalog draws its incarnation when it starts, and [so does etcd](two-of-three.md). The first server or keeper to see a new one
asks the others, and records the result in the catalog's head (`ledger/verification.rs`).

**Two wrong guesses.** We thought that a server which was away with a change that never became durable was too rare to matter. In
14 of 1,500 seeds it came back and stopped a catalog that was in order, and on three servers a recovery could not tell which history
was the later. So a verification that does not hear every server begins a new generation, as a new leader does in Raft. And
we wanted all three servers of a new cluster to be present once. The simulator then refused saves with one server
down from the start, so a quorum of empty copies came to count as a new cluster. That could lose a checkpoint, and we went back.

**One server stopped the right catalog** (`moved_catalog`). It had followed the original into a new generation, and a verification then took
its objection for a rollback. Witnesses with slack for an old disk now overrule it, and only a server's own copy marks a catalog as outdated.

**A removed file came back** in one seed of 2,700. Its removal had found no quorum and said so, but a second `sheaf rm` then said that
there was no such file. That answer now needs the copies too.

**Promises 7 and 8 conflict in one case.** If the quorum is lost between a commit's swap and its copying, a rank cannot know whether
the copies were made, so after a loss of the catalog the servers might contradict either answer. Copying the intent first only moves
that doubt to the message which confirms or cancels it, so the ranks wait, even if one has died.

## What the simulator found

`--scenario recovery` rolls the catalog back or wipes it at a chosen step, pauses a rank there or cuts it off from the servers,
harms one server, and recovers. Its model goes only by what ranks are told.

**Our first version gave wrong answers in 20 of 1,470 seeds.** We had let servers object in their reply, and taken a lack of
objections for consent. But a catalog that is restored has just been restarted. So the servers' first read fails on a broken link,
they answer "out of touch", nobody objects, and a rank was told that its file had no checkpoint. Now a caller without a quorum asks
those servers where their copies are, and checks that against the catalog itself. The objection is gone from the protocol.

**One seed in 50,000 of the main scenario broke promise 7.** A rank had died just after a commit. Another was cut off from the servers
but not from the catalog, and waited 35 s to see copies that already existed. Now the keeper writes into the catalog, once a second,
how far the log has redundant copies, and that will do for a caller which cannot ask.

**The scenario's own excuses hid a bug.** Each rollback counted as an outage of 1,000 s, so any later join was allowed to fail.
Once the outage ended with `recover`, 21 of 3,425 seeds failed: a recovery lost the record that says where a job gathers, so nodes
that came later never found rank 0. The root now writes that record again. A join may fail only after 20 s without a usable catalog.
That check then found three seeds in 3,575 whose join gave up after 18 to 19.9 s. Its first try had waited for a lost server
before the rollback, and that time counted against the catalog. A fourth seed added up two rollbacks with 2 s between them,
so the count now starts again when the catalog gives another reason for being outdated.

## Old cluster files

- **A link begins with `Hello`**, which names the cluster, the server and its failure domain. Naming them in every request would
  cost no round trip, but every new request would have to remember to. A link reaches one process, so once is enough.
- **`Delete` names a position in the log**, and a server refuses one that its copy has not been in. So a file that mixes one
  cluster's servers with another's catalog deletes nothing, even if the two share a key.
- **`keep` and `parity` are in the catalog.** We could have refused a job whose file differs. Overriding lets it go on, and costs
  one byte in each task.
- **A keeper that sees its file to be old gives up the duty.** If it gets the duty back, the others are no better, and it stays.

## What the review found

[The fourth review](review-4.md) lost saved checkpoints in three ways. Each came from an assumption that we had not noticed.

- **We took an emptied server's vote to vanish. It changes sides.** With a server that had been down, it followed a restored
  catalog, and the two outvoted the one that had the commit. A larger quorum would not help on three servers, and a recovery
  cannot tell afterwards which side was reported. So a server now follows only a catalog that is verified. The price: in a cluster that is started with most servers missing, nothing can be saved until they come.
- **We took it that there is one catalog.** If it is copied to a new address and the original runs on, then the original's state
  is in every server's past, so all vouched for it, and its keeper deleted what it did not know. Servers now answer with their own
  position, and a reader checks that its catalog has that too. Objects that were only found on a server are deleted by a position
  that is logged after the find. And a recovery goes on only if most servers see its mark in their own catalog.
- **We took the recovering host's list of servers to be whole.** Servers now say which others they know, and those count as absent.

## Old disks in a small cluster

The third check lost checkpoints on three servers in two ways (findings 10 and 11). A new scenario, `old-disk`, failed 14 of its first 600 seeds.
Both are one mistake: two quorums of three share one server, and we believed that server's disk unless it was empty and the cluster looked used.

**Progress and safety conflict here.** Take servers A, B and C, with C silent, and the catalog, A and B all just started at position P.

1. The power failed at P, and C is dead. Promise 7 wants calls to succeed.
2. B was down, and A and C took a commit after P. Then the catalog and A's disk were put back to P, and C is cut off. Any answer breaks promise 3.

No process can tell the two apart, however long it waits. With P as the empty state, they are a new cluster whose third server never came, and a
used one that has lost its catalog and one disk. So one of the promises must give way, and we chose to refuse.

| option | why not, or why |
| --- | --- |
| go on after a wait | C may be cut off for longer, and a promise about bytes would rest on a clock |
| go on, and merge C's history when it returns | reads have been wrong by then, and space that the commit names has been reclaimed on A and B |
| every commit on all three servers | no save while one is down |
| record the members before the first save | the record is lost with the catalog, and does nothing about an old disk |
| **a server counts as reliable once it has caught up since it started** | chosen. A disk goes back only under a server that starts anew |

The rule for empty copies now covers every server that has not caught up, and both exceptions for new clusters are gone. Clusters with slack are
not affected, which a test checks for every layout. Nor is a catalog that restarts alone. **The price** is the first case above: it takes the third server, an
empty replacement, or `sheaf recover --without`. `sheaf up` now returns only when a small cluster's servers have caught up. Before the simulator
was told of this wait, 17 of 3,000 seeds of `jobs` met it, nearly all in a cluster's first moments. It is excused only while the catalog is
in fact unverified, and only for servers that have not had 5 s with a verified one.

Three more holes belonged to the same class.

- A server confirmed its own position without reading the catalog. So two old copies were a quorum for an old catalog that nobody had verified.
- A server took a catalog to be the same incarnation if none of its reads had failed. But a client dials again silently, so a quick
  restore was followed unverified, and 5 of 2,000 seeds ended in a fork. Every read now says which incarnation answered.
- A recovery took the longer side of a fork if neither seemed durable. An old disk may have held the shorter one, so it now asks the operator.

**A reader saw a save that then failed.** With those closed, `rollbacks 3 4 old` found one more, which any cluster had. A commit was swapped
just as the quorum was lost, a reader took the verified catalog's word and read it, and a rollback then lost it. A verified catalog has lost
nothing, but may still. That led to [the gate](#one-gate-for-answers).

## Racks of two

A domain used to count if most of its servers did. In a rack of two that is both, so with racks of 2+2, or 2+2+2 and parity 2, one dead
server stopped all saves. The exhaustive tests asked for a durable quorum only where there were domains to spare. The simulator always drew a spare one,
and its excuses counted a rack as out if any of its servers was. Two new scenarios draw racks of one to three, mostly with none to spare. The old rule
failed 16 of 300 seeds of `racks` and 15 of 300 of `old-racks`. The new one fails none of 3,000 of either.

| who may hold a change | why not, or why |
| --- | --- |
| a domain counts if any of its servers does | in 2+2, two such sets need share no server |
| most of all servers, in more domains than parity | losing the large rack of 4+1+1 stops all saves, although a domain is to spare |
| half a rack is half a vote | mends racks of two, but 3+3 still stops when one rack loses two servers |
| **a domain's servers share its vote. Over half of the votes, in more domains than parity** | chosen |

Only the last was built. `core/quorum/` lists the needs, and now derives every other answer from this one: a set may verify if the rest could
not have held. With one server in each domain, the quorums are the same as before. Placement, rebuilding and repair had no such fault. They already put a
lost stripe on its server's neighbour, which `e2e/quorum.rs` now shows by then destroying all other racks.

With parity 2 and just three racks, losses in *two* racks can still stop saves, if they add up to one and a half racks. That takes racks of four or more.

**The log did not say what to do.** A small cluster that waited for a server told its callers to ask `sheaf recover`, and its servers logged nothing. They now name the
missing servers and the remedies, every 10 s.

## A death without a quorum

After a restart, a catalog that no quorum has verified may have lost a success, so a rank cannot take its word that a call failed (finding 12).
But the coordinator knows whether it has proposed an outcome. If it has not, no catalog can have one. It then ends the run without any copies, and
writes the previous call's outcome into the record with a mark. That record is true in whichever catalog it is found, so ranks that have lost
their way to the coordinator believe it too. `no-quorum` failed 62 of 100 seeds before. If the coordinator is the one that died, nobody else knows, and the ranks wait, unless [the roll calls tell them](#a-catalog-that-is-not-yet-verified).

## Four wrong answers that we had only written down

This page used to list them as left. A scenario, `lost-changes`, now plays each. Of the options below only those in bold were built.

### One gate for answers

Only reads checked that their commit was durable, each caller by itself. A removal that no server had still emptied `sheaf ls`, and gave
`SHEAF_NOT_COMMITTED`.

| option | why not, or why |
| --- | --- |
| answer from the last state that is known to be durable | a later change may be durable too and reported, so this breaks promise 3 |
| refuse all answers without a quorum | one server of two could give nothing back |
| **answer if the files that were read have not changed since that state** | chosen. Both states then agree |

The ledger knows which keys a rule has read, so `Ledger::confirm` checks this for every rule, and no rule can forget to. Maintenance records
how far the log is durable only once a second. So a process that has seen more says so with its next change, which writes the head anyway.
Where a quorum can be too few to commit, with at most two failure domains for each parity stripe, a commit records it before it is reported.
That costs those clusters one more swap, and others nothing. `recover --without` counts the servers that were given up as having copies.

### One outcome without copies

A refusal for want of servers can have no copies, and nor can `SHEAF_PEER_LOST` for a death at that time. If the catalog loses either, a
rank that asks later finds no record, and cannot tell which it was.

| option | why not, or why |
| --- | --- |
| give only `SHEAF_PEER_LOST` without copies | a job would end for good because servers were away, and could not even join |
| give only `SHEAF_UNAVAILABLE` | a rank that has given up says `SHEAF_PEER_LOST` in all later calls, without asking anyone |
| any rank that finds no record in a restarted catalog waits | a death after a harmless restart would never have an outcome |
| **warn every rank first; only warned ranks wait** | chosen (`core/tree/roll_call.rs`) |

So the ranks hold what the servers cannot: that the call may have an outcome which no copy shows. A rank that was not warned knows that there
is none, and takes `SHEAF_PEER_LOST` in time. The mirror case was not on our list: ranks take `SHEAF_PEER_LOST` while their coordinator is paused,
the catalog loses that, and the coordinator commits. So after each restart of the catalog the coordinator calls the roll before it proposes anything.

Without roll calls (`NoRollCall`), 14 of 60 seeds give two ranks different outcomes. Our first version hung in 1 seed of 300 of `old-disk`: the catalog
lost the whole run after the warning, and the coordinator waited like any rank. It now calls the roll again, and offers the same outcome.

A healthy save makes no more requests than it did. A join pays one round of the tree. A join, a read and a failure each ask the servers once more, before the swap.

### The cluster's own list

With a file that listed three servers of ten, a save succeeded on those three. The list is now in the policy, and changes by joint
consensus (`core/roster.rs`). A command to change it would be more explicit, but an operator could forget it, and the guide's steps would change.
A new server changes its neighbours' shares of their vote, but each list is counted with its own, which a test checks for every change among 48 small layouts.
The list follows the files of a quorum of servers. A recovery counts in the list and the parity of the newest copy, where it used its own file's.

Placement had a twin. A server accepted a caller that knew the failure domain which it had at its start, although its file had changed. It no
longer does, and a coordinator whose file splits one of the cluster's failure domains writes nothing.

### Setting aside

A server that is overruled keeps its old copy, if that has a checkpoint which the new one lacks. It cannot read manifests, so it cannot tell which
objects a lost checkpoint inherits, and keeps all that it has. It cannot move them at once either, since the cluster's checkpoints share some. So it
marks their attempts, and renames an object when it is told to delete it (`server/aside.rs`).

## A catalog that is not yet verified

Long runs of `partition` and `jobs` found four needless waits. The scenario `unverified` now plays each. With the fixes taken out, its cases
fail in 39 of 39, 40 of 40, 12 of 45 and 8 of 36 seeds, in the order below.

**Two verifications chose the same generation.** One server followed the first, the catalog lost it, and the others began the second without
that server. It stopped the catalog when it returned, although the operator had recovered. We first blamed a quorum of empty copies, but any cluster could do this.

| option | why not, or why |
| --- | --- |
| servers promise a generation before it is used, as in Paxos | a sync and a round more for each verification, and an old disk forgets its promise |
| a server that objects asks the others to overrule it | on three servers two can never overrule one, and a wrong catalog would be stopped later |
| **a generation is at least the date** | chosen. Safety still needs only that it rises. A wrong clock can cost a second recovery, as before |

Only the last was built.

**A server answered from an empty disk, and then got its own back.** All had been heard, so no generation began. Now all must also have caught up.
The price is beyond the promises: if the catalog and *all* disks go back together, and only the disks return, the servers set their copies aside and do not object.

**A slow server was never heard.** It had 1 s to be dialled and to answer. A longer limit would delay every verification with a silent server.
So when the short one fails, another runs beside the next, with 16 s.

**Ranks waited for a quorum when their coordinator had died, with nothing committed.** A catalog that is not verified may have lost a success.
But an outcome goes only to an incarnation whose roll call every rank has answered. A rank that has answered only for the present one needs no quorum.
That exposed a hole, found by reading and not by a seed: a recovery drops outcomes without copies, and was no new incarnation. For roll calls it now is.

**A job that was alive was declared lost** (one seed of `partition` in 3,000). The catalog went back to the middle of a call that had ended. Nobody
renews such a lease, so maintenance took the job for dead, and its next call got `SHEAF_PEER_LOST`.

| option | why not, or why |
| --- | --- |
| let no lease lapse until the catalog is verified | a read or a refusal may end without copies, so a verified catalog can have lost that too |
| treat such an attempt as a recovery does | a job that really was suspended would be told that the catalog had been restored |
| **a lease from an earlier incarnation ends only its own call** | chosen (`Run::note_lapse`). A job that is still in that call gets `SHEAF_PEER_LOST`, as before |

Only the last was built. The case `RevivedAttempt` plays it with a verified catalog.

**A save that had lost a race waited for a quorum for 400 s** (one seed of `jobs` in 23,700). It had sent a swap, so we took it that it might have
committed, and recorded its conflict. But an incarnation that shows no outcome and a changed file can never apply that swap. The conflict is now refused
like any other that finds no quorum. The same seed then lost its lease during that refusal, so each try renews it.

**A job gave up on the word of an emptied catalog** (seed 2082 of `recovery`). Its commit stored "no record of the job" there, which no server confirmed,
but the leader's probe for a silent neighbour read that and ended the job. The probe now believes such a record only in a verified catalog that is in use.

A root that writes its address again after a recovery adds nothing to the log, so a restore can lose the address and need no recovery (`old-racks`, seed 768).
The root therefore also writes it again if the catalog has restarted and has no address for the job.

**The coordinator died in a save that began after the catalog had restarted** ([review 6](review-6.md), finding 3). The ranks' last roll call was from
the incarnation before, so for all they knew that one had committed the save. They waited for a quorum.

| option | why not, or why |
| --- | --- |
| ask the catalog for its incarnation as each call begins | covers every death, but every node would pay a request for every call |
| compare the age of the incarnation with that of the call | covers every death too, but promise 2 would rest on clocks |
| call the roll before the attempt is opened | a paused rank would use up the 60 s of a refusal |
| **the coordinator gives notice, and does not wait for answers** | chosen, for a death in the call. [A roll call in every call](bugs/survivors-waited-for-a-quorum.md) has since replaced it |
| **a rank or a leader that has not entered the call ends the run** | chosen, for a death before it. No call is decided without them |

Only the last two were built. A healthy call sends nothing more. The cases `DeathInSave` and `DeathBeforeSave` failed in 29 of 29 seeds before.

## What is left

- A commit waits if the quorum is lost just after its swap, as argued above. So does any other outcome, if a rank dies in that moment too. So do the
  ranks if the catalog has restarted, no quorum has been up since, and the coordinator has died or has proposed an outcome.
  That does not hold for a call that began after a roll call in the new incarnation, or was opened in it, or that some rank could not enter.
  So it remains if the coordinator dies unnoticed before it opens the call, or if the catalog restarts after that. No survivor can then rule out a commit.
- A warned rank that finds no record waits for ever if every rank that knew the outcome has ended.
- If the catalog loses a job that joined without a quorum, all its ranks get `SHEAF_PEER_LOST` from their next call.
- A small cluster waits for an absent server if the catalog and another server start together, as argued above.
- Nothing merges what was set aside with the cluster's history. A server whose disk is too full to set its copy aside does not catch up until there is room.
- A separate aggregator places stripes by its own file. Servers check its failure domains against their own files, and only when a link opens.
- If two histories of one generation may both have been reported, a recovery refuses and asks the operator.
- A server reads its whole copy into memory to rewrite it, once the changes add up to its size. With 8,000 files that is a few MB.
- A quorum of empty copies begins no new generation, so that servers with checkpoints can object if the others have only lost their disks. If the catalog
  is lost before most servers have ever copied it, a server that had therefore stops it on its return, until `sheaf recover` is run. Nothing was saved by then.
