# Time limits in one place

## The problem

Two settings, `suspect_after` and `SHEAF_SILENCE`, were used in some sixty places, most with a multiplier of their own:
`suspicion() / 16`, `silence * 3 / 2`. About a hundred more limits were constants or literals beside their code, several
of them named `PATIENCE`, `SILENCE` or `TICK`. Many depend on each other across crates. An attempt's lease must outlast
a rank's silence, which is counted in another crate, on links whose pings are timed in a third. Nothing stated those
orderings, and someone who changed one number could not find the others.

## The options

These were compared by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| a struct with a field for each limit, computed from the settings | It would have to be passed everywhere beside the cluster, and kept in step with a cluster file that is read again |
| a setting for each limit | Users would have to keep the orderings themselves |
| every `Duration` in the module | A log interval or a retry's backoff depends on nothing, and is easier to read where it is used |
| **functions and constants in `core/timeouts/`, a file for each subject** | |

A function takes the setting that it is derived from, so its signature shows which one that is. A use reads
`timeouts::fence_lease(cluster)`. `Cluster::suspicion` is gone, so the easy way to get a limit is to name one.
Equal values have different names if their reasons differ: `hung_disk`, `link_silence` and `replication` are all
`suspect_after`. No value changed.

## The orderings

`timeouts/tests.rs` checks about forty of them, for the defaults and for four other pairs of settings. Each
says what would go wrong without it. They all held when they were first written down. Two are sums that promises rest on:

| promise | the limits | sum | promised |
| --- | --- | --- | --- |
| an outcome after a rank's death | 22 s of silence, a tick, 2 s for the servers' copies, one call to the catalog that takes all of its 5 s | 29.25 s | 30 s |
| repair starts after maintenance has moved | a renewal, the wait before a takeover, a tick | 8 s | 10 s |

The first has little slack. It is a sum of limits, and no proof: the simulator and the chaos runs measure
the real time.

## Limits

- Settings are not checked against the orderings, except that a job warns if its lease is shorter than `suspect_after`.
  With a silence of less than about 4 s, for example, the lease is
  shorter than the silence of a link, so maintenance may give up on a run before its own ranks do. That costs the call, and
  never a wrong answer.
- The limits of the commands (`sheaf mount`, `status`, `up`) and the thresholds of a server's write queue stay beside
  their code. No other limit depends on them.
