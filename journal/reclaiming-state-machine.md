# Reclaiming as a state machine

## The problem

Reclaiming is the only code that deletes what was saved, and its rule existed three times: in async code for a cluster,
in other async code for a folder, and in the model. None of the three had a unit test.

Setting them side by side showed that the model's copy was out of date. It still had the round of 0.2: list the objects,
read the catalog, delete what was listed. Since [maintenance follows the log](maintenance.md), the code lists only
*attempts* first, reads the catalog, and lists those attempts' objects *afterwards*. So the model proved an order that
no longer shipped, and no test could have said so.

One type, `Maintenance`, also held both this background work and a client's access to a store, so that listing files
read as `client.maintenance.files()`.

## What was built

- `core/reclaim/` has the rule: six invariants, and a `Reclaimer` that gives one action at a time and takes its result.
- `coordinator/reclaim/` carries the actions out. One loop serves both backends, and each backend has five methods.
- `testing/model/src/reclaimer.rs` carries the same actions out on the model's servers.
- `coordinator/client/` has `StoreClient`, and `Maintenance` is only the background work.

The backends share the order of steps, and all of what a manifest spares. They differ in three ways, which the state
machine decides from its `Scope`. A cluster remembers candidates between rounds, while a folder is listed every time. A
folder deletes an attempt that nothing names as a whole directory. And it deletes a flat image only with its directory.

## Options

| option | outcome |
| --- | --- |
| Only a pure function from a snapshot and a listing to garbage | Not built. The order of the steps is the hard part of the rule, and it would have stayed in async code |
| One state machine for each backend | Not built. All but the last invariant would have been written twice |
| The state machine owns the catalog's snapshot | Not built. The model must hash the machine, and a snapshot holds much that the round never looks at, so equal states would differ. It keeps only the roots of the manifests that name a candidate |
| Switches in the state machine for the model's injected bugs | Not needed. Both bugs are wrong answers: an earlier read of the catalog, and a read without holds |

## The model's cost

A real round has eight steps where the copy had five. These are states visited, before the model's job was changed too:

| | two jobs race | one of each fault | all the tests, CPU |
| --- | --- | --- | --- |
| the copy | 192,209 | 770,063 | 38 and 48 s |
| the real machine, every action a step | 416,430 | 1,273,707 | not measured; 34 s of wall time, against 14 |
| the same, with the first read made in the initial state | 219,730 | 815,201 | 47 s |

The last is what is kept. A round's first read of the catalog only adds candidates that its second read adds too, so no
order is lost. The times are from a machine with a load above 100, and say little.

Reading the catalog before listing is still caught, in 10 steps where it was 7. Ignoring holds is caught in 17, where it
was 15. The promise that they break is written in the model by itself, and shares no code with the machine.

The model makes one round on a cluster. It has no folder, no unreadable manifest and no catalog that is replaced, so it
does not check invariants 4 to 6. The unit tests check those steps, and the simulator runs them under faults.

Eight bugs were put into the state machine by hand, one at a time, such as not reading the catalog again after a listing,
and not sparing for an unreadable manifest. Each made at least one unit test fail.

## That nothing else changed

The simulator gives a digest of a run: every turn of every task, with its time, and the head of every frame. Builds from
before and after were compared on seeds 0 to 499 of eight scenarios, with both backends. All 4,000 digests are equal.
Splitting maintenance and the ledger into smaller files was checked in the same way, on 2,400.

The first version was not. Two of 1,600 differed, although their logs were the same line for line. My first guess was a
message that somebody had reworded. In fact a save that had run out of space named a later position of the log when it
deleted its revoked objects. That was harmless, and it was put right so that the comparison could be exact.

Two differences are intended, and no seed showed either:

- An object that a server lists without being asked for its attempt is now ignored. Before, it could be deleted unchecked.
- In a folder, an error in deleting one revoked object no longer stops the deletion of the others.

## What is left

A round that lists every server copies the root of every kept manifest for as long as it lasts. That is less than one
read of the catalog takes already, and it has not been measured.
