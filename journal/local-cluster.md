# A cluster on one machine, with nothing watching over it

The contract says that nothing but `sheaf up` restarts a process, so there is no supervisor, and
all that `up`, `down` and `status` know must be in the cluster's folder. Tests, the benchmark and
users run many such clusters at once. The figures here are single runs on a 32-core machine that
other work kept at a load of 45 to 100.

## Whether a process has died

| way | why not |
| --- | --- |
| ask it | a paused process does not answer, and must not be replaced |
| `kill(pid, 0)` | true of a zombie, and of a stranger that has the same id |
| a lock that it holds | an etcd member replaces itself with etcd, and the one descriptor that it keeps holds its own lock |
| **its id, its start time and the boot's id, from `/proc`** | chosen |

A zombie counts as dead only once its last thread has gone, since until then its port may be bound.
The child writes the record itself, between `fork` and `exec`. Had the parent written it, an `up`
that was interrupted would have left a process that no `down` could find.

`down` sends `SIGKILL`. It reaches a paused process, and every role has to survive it anyway.

With one server paused, `up` returned in 0.02 s and `status` in 4.0 s, which is the time in which
a silent server is given up on. With the catalog paused, `status` reached its limit of 7 s.

## Ports

A port that the kernel picks is in the range that it also gives to outgoing connections, so a
server that is killed can find its port taken when it returns. Ports are therefore drawn from
below that range. Trying to bind them is not enough, because a cluster that is down holds none:
each block of 32 is also claimed by a link to the cluster's folder, which lapses with the folder.

## A wrong guess: why the tests were slow

The end-to-end tests took 117, 125 and 123 s under `cargo test`, which runs them as threads of one
process, and 48 s with a process for each. The disk was the suspect, since it was under pressure.
But the processors were up to 75% idle with no wait for I/O, and threads were blocked on the lock
of the address space. Each test forked fifteen times, from a process of 3 GB and more. Now a throwaway
cluster is started through `sheaf up`, which needs no fork to launch, and the tests took 40 s.

## Importing a file in one call

A checkpoint is one call with one buffer. `import` maps each stretch of the file's data side by
side, and has the kernel drop the touched pages every 20 ms. For a file of 2 GB its peak resident
size was 67 MiB, and that of `export`, which reads in batches, was 174 MiB. A file with more than
32,768 stretches would use up the mappings that a process may have, and is first packed into a
temporary file.
