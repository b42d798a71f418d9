# Making durable, as a state machine

## The problem

"Success means durable" rests on one sequence: store the manifest, seal what is new, confirm
everything, rebuild what is lacking, and begin again until a round finds nothing lacking. That rule
was 430 lines of `async` code in the coordinator. It had no unit test, because no step of it could
run without servers and aggregators.

The model had a copy, and the two had drifted apart. In the model a seal had no answer, a rebuild
could not fail, and a late seal was never hedged. So the model proved nothing about three of the
ways by which the product reaches a commit.

## What was done

`core/durable/` has `MakeDurable`. It says what to do next, and is told what came of it. Three
callers carry its actions out: the coordinator with servers, the coordinator with a folder, and the
model. The rules for giving up went to `core/retry.rs` in the same way.

| question | chosen | rejected, and why |
| --- | --- | --- |
| how actions come out | `action()` borrows from the state | a queue of owned actions would copy the list of parts, which has tens of megabytes in a large checkpoint |
| one event for each server, or for all | for all | the store already batches and joins its requests. The model asks one server a step, and hands the answers over together |
| the folder | the same machine, whose rebuilding is never asked for | a rule of its own would state the order of storing, syncing and confirming a second time |
| the commit | the last action, which gives the roots | the swap itself is the catalog's rule, and the model already runs the real `Ledger` |
| time | none in the machine. A failed round is a `Retry`, and the caller decides whether to wait | deadlines in the state would multiply the model's states |
| injected bugs | the caller lies to the machine | switches in `core` would put them into the rule that is being checked |
| how the model holds it | it is `Clone` and `Hash`, behind an `Arc` | replaying its history, as for `Schedule`, keeps states apart that differ only in how they were reached |

None of the rejected options was built. Two of the five invariants are kept by the shape of the
state and not by a check: the roots exist only in the stages in which the manifests cannot change,
and servers' answers only until their round ends. The other three are checked, and fail the attempt.

## How we know that nothing changed

The simulator gives a digest of every turn of every task and of every message. We replayed 1,800
seeds of 17 scenarios before and after. **1,794 had the same digest, and 6 did not.**

We had taken `is_down` for a plain query. It also dials a peer again in the background. The new code
asks it of every server after confirming, where the old asked only about servers that had not
answered. And the old code dispatched an empty list of cells to save again, which asked it of every
aggregator. With both put back for the experiment, all 1,800 digests were the same. The differences
stay: they only move a redial, and every grant asks the same of every server anyway.

One message was reworded after that comparison: "cannot vouch for" is now "cannot confirm".

## The model

| scenario | states before | after |
| --- | --- | --- |
| two grants, a restart and a lost disk | 105,536 | 109,328 |
| a rank gives up, and two swaps get no answer | 14,355 | 14,355 |
| two jobs and the reclaimer | 192,209 | 192,209 |
| one of each fault, and the reclaimer | 770,063 | 783,496 |

These were counted before the model ran the real reclaimer. All 12 deliberate bugs still break the
property that they broke before. To see that the model now checks the code that ships, we put four
mistakes into `core/durable/` itself. Each broke "success means durable":

| mistake | steps in the counterexample |
| --- | --- |
| commit after a clean seal, without confirming | 12 |
| confirm only the new parts | 17 |
| forget what the seal found lacking | 14 |
| commit the old root when a hedge wins | 12 |

The first version of the hedge in the model never finished. A hedge that is abandoned leaves a grant
running that the next schedule does not know. The coordinator could suspect that grant for ever, and
each time made a new state.

## What is left

- In the model a manifest takes no object, and there is always a quorum. Repair is not modelled.
  Unit tests and the simulator cover those three.
- The race between a late seal and its rebuild is a `select!` in the coordinator. Only when it
  begins, and what its result means, are in `core`.
- A save's and a load's other steps (`coordinator/call.rs`) are a straight line, and stay `async`.
