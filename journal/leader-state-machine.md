# The protocol of ranks and leaders as state machines

Promise 2 rests on a few rules: when a leader enters a call at its parent, when it gives up, whose word it takes for an
outcome, and when the run's record may be removed. They were spread over five files of async code. Some were written
nowhere: they followed from the order of the branches in three nested `select!`s, and from which futures those dropped.
No unit test covered them. The model had no tree at all, so only the simulator's random seeds ever exercised them.

They are now in `core/tree/`, with no change of behaviour:

| state machine | decides | carried out by |
| --- | --- | --- |
| `LeaderProtocol` | entering, merging, announcing, giving up, spreading a loss, stopping | `sheaf/leader/calls.rs` |
| `RankProtocol` | whom a rank asks for the outcome | `sheaf/member.rs` |
| `SilenceWatch` | when a silent neighbour is dialled again, and when it is lost | `sheaf/leader/silence.rs` |
| `Arrivals` | each node's position, and whether the job is complete | `sheaf/leader/joining.rs` |

Finding the root, and keeping a connection to each neighbour, stay async. They are retries around I/O, and can only delay
a message or report a neighbour as lost. The model allows both at any moment.

## Options

These were weighed, not measured.

| option | verdict |
| --- | --- |
| One machine for all four | The model would have to carry ticks and addresses, on which no outcome depends |
| `handle(event)` returns the actions | Every request handler would carry out actions. But a handler is dropped when its link breaks, and the call must go on |
| **Handlers only report events, and one task asks for `next_action()`** | Actions have one owner, and abandoning one is replacing its future. It is also how the old code behaved: it looked at the state, not at each change |
| An action for each answer to a child | A request may be repeated on a new link, so the machine would have to know of links. The handler waits for `outcome(call)` instead |
| A broken invariant is returned to the ranks as their error | That is an outcome which the catalog never recorded, so a bug in one leader would break promise 2 |
| **A broken invariant makes the leader give up at the catalog** | The event is ignored. All ranks get one outcome, and the error is the reason for the loss |

`LeaderProtocol` is generic over the summary that it merges. The model uses a number with one digit for each rank, which
shows a rank that is counted twice or not at all.

## How we know that nothing changed

The simulator's trace is a hash of every frame and of every poll of a task. Before and after the change it was **the same for
265 of 300 seeds of `jobs`, and 69 of 100 of `outages`**. Seven of the others were compared frame by frame up to their first
difference. Each came at a moment when a leader ended a call or gave up, and looked like tasks being woken in another order
within that instant, after which the random delays differ. That is a reading of the logs, not a proof.

To get there, `next_action` keeps an order that looks odd: a leader that already knows of a loss still enters and announces the
call before it gives up. The old `select!` did so, and the announcement makes the neighbours start their own watch.

One thing is different. The root looked for a joining node in a list, which is quadratic. A unit test that placed the largest
allowed job of 131,072 nodes did not end in 60 s. It is a map now.

## The model

`testing/model/src/tree/` runs `RankProtocol`, `LeaderProtocol` and the catalog's `RunOutcomes`. Messages take any time, and a
leader's entry may arrive again at any time. A fault is a rank or a leader that dies or is cut off, a rank that leaves early,
or a lateness that expires. The root's proposal may land after the root has died or given up.

| tree | calls after joining | faults | states | in `make test` |
| --- | --- | --- | --- | --- |
| three levels, a rank each | 2 | 1 | 361,242 | yes |
| a root and two children, a rank each | 1 | 1 | 341,406 | yes |
| two nodes, three ranks | 1 | 2 | 716,147 | yes |
| a root and two children, a rank each | 2 | 1 | 590,776 | |
| two nodes, three ranks | 2 | 2 | 1,394,798 | |
| three levels, a rank each | 2 | 2 | 9,281,010 | |
| two nodes, three ranks | 2 | 3 | 10,291,273 | |

A root and two children with two calls and two faults did not end in 400 s on a busy machine.

The model found no bug. Progress is checked as a property of each state: if nothing more is certain to happen, a rank may be waiting
only for another to enter, and only if no fault has struck. So the check fails if a death is noticed only by the ten
minutes of lateness.

The tests keep six deliberate bugs in the code that carries out the actions, and each is caught in 8 to 24 steps. Nine
more were put into a copy of the state machines themselves:

| change | what catches it | steps |
| --- | --- | --- |
| a leader that gives up assumes a failure | an error from a committed call | 6 |
| a rank ignores the decision in the catalog's record | the same | 6 |
| a leader ignores the decision in a neighbour's news | the same | 8 |
| a leader does not wait for the leaders below it | a rank is not counted | 8 |
| a repeated entry is merged again | a rank is counted twice | 21 |
| news of a call is ignored | a rank waits although another has died | 9 |
| a lost child counts as having left | the record is removed too soon | 13 |
| "no child is ahead of its leader" is checked after a loss too | a false alarm | 8 |
| an entry for any call is merged | nothing: the child's own count refuses an old call, and no action follows a loss | |

The model leaves out a catalog that is lost or rolled back, calls that fail for other reasons, and how the tree is built. The
simulator has those. The choice between `end_run` and `give_up` needs the coordinator, so it is still a line in `calls.rs`,
which the model repeats by hand.
