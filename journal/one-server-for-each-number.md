# One server has each number

## The problem

A host that was given up for dead can return with its old folder and its old cluster file. A job that had that file too put stripes on it, where nobody else
looks. One more lost server then made those checkpoints unreadable (`testing/regressions/servers/replaced_server_returns_while_its_successor_is_down.py`).

## The rule

The catalog's policy has one address for each number. Every confirmation states where its server listens, and the commit's own compare-and-swap checks that
(`crates/core/src/numbers.rs`). A number moves when the cluster files of a quorum have it elsewhere, as the list of servers does. A catalog of an earlier version has no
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
