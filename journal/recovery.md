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

**Forks.** A restored catalog can take a change in the second before a server notices, and servers that lag will follow it.
That change is never reported, since it finds no quorum. But it may be the longest history, so `sheaf recover` counts
servers at each index, and does not just take the longest. A quorum is `(n + L) / 2 + 1` of `n` servers, where `L` is the size of
the failure domains that parity covers, so the side that was reported wins even after that loss.

**Without a quorum.** Three servers with one down must still commit. A save then needs copies in parity + 1 failure domains,
and the caller reads the catalog again to see that it still has the change and is not marked.

**The price.** Every logged change compares and swaps one key, so changes of different jobs take turns. Each server reads the
catalog once for each change, and once a second. A save waits for two syncs on a quorum, where 0.2 waited for one.
A commit that loses nearly all servers just after its swap waits for them, even if a rank has died: promises 7 and 8
cannot both hold there, and we chose to wait.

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
  cannot tell afterwards which side was reported. So the fork is now prevented. After a start, a failed read of the catalog or a
  pause, a server asks its peers for their positions and checks the catalog against those (`may_follow`). After a start it also
  needs enough answers. The price: in a cluster that is started with most servers missing, nothing can be saved until they come.
- **We took it that there is one catalog.** If it is copied to a new address and the original runs on, then the original's state
  is in every server's past, so all vouched for it, and its keeper deleted what it did not know. Servers now answer with their own
  position, and a reader checks that its catalog has that too. Objects that were only found on a server are deleted by a position
  that is logged after the find. And a recovery goes on only if most servers see its mark in their own catalog.
- **We took the recovering host's list of servers to be whole.** Servers now say which others they know, and those count as absent.

## What is left

- A rollback goes unnoticed by a caller while every server that has the lost change is cut off from both it and the catalog.
- Servers that were running, but missed a commit, follow a restored catalog if they reach none that has it. If they are in more
  failure domains than parity covers, a save on them is reported, and the recovery may then discard it.
- A recovery trusts the servers that answer. If a commit was made with most servers down, and all those that took it are away
  during the recovery, it is lost. The command names the servers that did not answer.
- A server reads its whole copy into memory to rewrite it, once the changes add up to its size. With 8,000 files that is a few MB.
