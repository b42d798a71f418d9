# One server has each number

## The problem

A host that was given up for dead can return with its old folder and its old cluster file. A job that had that file too put stripes on it, where nobody else
looks. One more lost server then made those checkpoints unreadable (`testing/regressions/servers/replaced_server_returns_while_its_successor_is_down.py`).

## The first rule

The catalog's policy has one address for each number. Every confirmation states where its server listens, and the commit's own compare-and-swap checks that
(`crates/core/src/numbers/`). A number moves when the cluster files of a quorum have it elsewhere, as the list of servers does. A catalog of an earlier version has no
addresses, and gets them by the same vote.

## What was tried

| option | result |
| --- | --- |
| each server asks five others every second, and ends if a successor answers | what shipped before. It fails while the successor is down, and for a second after a pause |
| a starting server registers itself | the replaced one takes its number back |
| only a server with an empty folder may register | a reinstalled old host can, and a restored backup cannot |
| check the address just before the commit | the number can move in between. `testing/model/tests/numbers.rs` finds that run, and none with the check in the swap |
| count the claimant's own vote like any other | on three servers, two rivals could each have a quorum. So it breaks no tie |
| compare addresses only as text | would end a server that others reach by another name. So a claimant first asks whether it is itself that answers there |

At first a refusal in the swap failed the save, on the guess that the moment between the coordinator's own check and the swap is too short to matter. One of 2,962 seeds of the
simulator's `retiring` scenario hit it. So the attempt now stays open, moves those stripes, and commits again.

## An address is no identity

Testers broke that rule in three ways. Old hosts [voted for each other](bugs/old-hosts-voted-each-other-back.md), [vouched for an old catalog](bugs/old-hosts-vouched-for-an-old-catalog.md),
and one [kept its number by having its successor's name](bugs/replaced-host-of-the-same-name.md).

Now the catalog also records the *boot* of each number's holder: the random number that its process drew at its start. A server's copy of the catalog never names another holder of its own number,
so it says which boot last used the folder, and no new file is needed. A process that starts from the holder's folder at the holder's address takes
over with one swap, which ends the right of every other copy. Any other needs a vote, in which each voter dials the address in its own file and says who answered.

These were weighed by reasoning, and only those in bold were built.

| option | why not, or why |
| --- | --- |
| count a vote only from the recorded address | two hosts can state one address, and an old catalog has the old ones. Moving most servers would need a command |
| a random identity for each folder | it is copied with the folder |
| the same, drawn anew at each move | a clone that gets its original's name never moves |
| tie it to an inode, or to the machine | an image of the disk has the same inodes, and no test on one machine would meet the other case |
| **each start takes the number anew** | one rule for copies, clones and restarts |
| **let a confirmation lapse with its process** | built first, and wrong: 9 of 31 seeds of `rolling-restart` failed, since some server always restarted before the commit |
| **let it last for the *tenure*,** which only a vote or a recovery ends | a process states its tenure only from when it has read that it is the holder until it reads that it is not |
| log each start | 256 servers would push all else out of the 256 changes that a copy remembers, and a late one would set everything aside. A catalog from before a restart would need a recovery |
| **log only a move** | a start that the catalog has lost costs a vote. A server that loses three times to logged changes logs its own, or busy jobs could starve it |
| check the identity in the claim of maintenance | it would cover neither a round that is under way nor the paused. **Maintenance runs only while the catalog counts on the process,** and a repair's commit is checked like any other |
| a flag that gives old hosts their numbers back | their folders fit only their own copies of the catalog, so **the command is that for a backup** |

## What cannot be told apart

- If every server is stopped or paused, and copies of their latest folders start with the same catalog, that is a move, whatever the operator meant. The originals are
  replaced hosts from then on. Their folders stay as they are, and they name the way back.
- Old hosts with an old catalog and an old cluster file are a whole cluster that was restored. They answer as one until a quorum of the real servers reaches that catalog.
