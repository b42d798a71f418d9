# State machines, or async code over a machine

## The problem

The simulator must run the code that ships. The usual way is a core of state machines, with events in and
actions out. For a protocol with few states that reads well. But most of Sheaf is pipelines: list, cut, pull,
scatter, add parity, write, hedge. As events and actions, each of those becomes an enum and a table of
pending operations, and the easy course is to leave them out of the core, and so out of the simulator. That
is where the bugs would be.

## Chosen

Both, for what each is good at.

- Whatever *decides* is pure and in `core`: the schedule, the walk, the cuts, the folds, placement, and the
  rules of the catalog. Each is tested alone, and the exhaustive model uses the same rules.
- Whatever *carries out* is `async` code that reaches time, tasks, randomness and sockets only through
  `net::Host`. The compiler makes the state machines.

So the simulator runs everything from a rank's table to the server's folder, links and pings included. It
does 350 to 970 seeds a second on a busy 32-core machine. To keep it so quick, the stripe is a field of the
cluster rather than a constant:
at 64 bytes, a file of a few KB has many windows, cells and segments.

## The price

Three rules that the compiler does not check: `select!` is always biased, nothing iterates over a hash map,
and tokio's `watch` is not used, since it wakes in random order. A test replays 200 seeds and compares hashes.

And a handler can be dropped at any `await`. That is how a withdrawn task stops, with no code for it, but
the server has to make each disk operation safe against it.
