# Servers that restart one at a time

## The problem

With 96 servers restarted 1 s apart, a save of 3 s ended in `SHEAF_UNAVAILABLE` after 35 s. Three restarts within one save
were enough. `outages/rolling_restart_fails_saves` shows it on six servers. There were four causes.

1. A new boot deleted all that the last had not sealed. So restarts added up beyond parity, and cells were saved again, into the next restart.
2. Every round sealed all new parts again, and a new boot refuses to seal an earlier boot's. So parts that were already durable were rebuilt.
3. In a quick roll one server is always down, and its sealed parts were rebuilt too.
4. Each such round counted towards the refusal.

## The rule

A restart costs only what that server had not sealed, and that is copied.

- The server keeps those files as *leftovers*. They never count as stored. A reader that knows a stripe's checksum can have the stripe.
- The coordinator remembers which seals were answered. The confirmation after the last sync is unchanged.
- A round that makes *headway* resets the refusal clock. Only finitely many can.
- A read that loses more servers than parity covers begins again if one of them is back.

SIGTERM needs no handling of its own: draining would not help SIGKILL, and would be a second mechanism.

## Not built

**The new boot takes over the open objects**, from a log of their checksums. That would make a restart nearly free. But it must
either trust unsynced bytes, which is wrong after any loss of power that it fails to notice, or read them all, and then sync a
file whose earlier sync may have failed. It also adds a write to every stripe of a healthy save.

## What the simulator showed

`rolling-restart` has disks that take 3 s for a save, and half its rolls never end, with a lap of as little as 6 s.

| step | seeds with an error | seeds over 30 s |
| --- | ---: | ---: |
| leftovers, remembered seals, headway | 8 of 34 | 20 |
| seal as tasks end; copy leftovers where parity would read more; fewer tasks at once; no confirmation in a round that has failed | 1 of 40 | 14 |
| mend the manifest; repeat a scrub; and strands, which came in at the same time | 11 of 100 | 37 |
| the same, with one lap under each job (`one-roll`) | 0 of 100 | 1 |

The changes within a row were not measured apart, so it is not known that mending the manifest helps. A seed ends at its
first late call, which hides any later error. The wrong guesses:

- That rounds would shrink by themselves. A rebuild from parity of half the stripes took longer than a lap, and lost as much again.
- That parity is always the quicker source. It is while few servers have lost anything, since a leftover comes from one disk.
- A server that missed two seals, and was back each time before the round ended, counted as failing and was avoided for good.
- The manifest was written whole in each round. With a restart every 0.3 s, thirty rounds in a row each lost a part of it.
- A server that was killed while it read inherited parts had all of them rebuilt.

## With real processes

Three runs of each build in turn, on 32 cores, with disks played by a shim. The later build also has strands. 24 servers got SIGTERM 1 s apart, under saves of 3 s.
Before, the save failed in two runs, and took 28 s in the third. Now every save succeeds, and the worst takes 4.9, 4.9 and 5.0 s.

## What is left

**A roll that never ends can still fail a save.** Every error above came after nine laps or more. One rebuild task and one
manifest take a few seconds on those disks, and lose a part in that time nearly always. Once every server has been blamed, such
rounds make no headway. Two things to try: put rebuilt stripes on the servers that restarted last, and rebuild a part as soon as its early seal fails.
Counting every such round as headway would end the errors, but servers that crash at each seal would then hold a call for ever.
