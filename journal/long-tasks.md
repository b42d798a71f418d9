# Long tasks keep their work

## The problem

A task was all or nothing. Four seconds of silence from any node ended it, it began again at its first byte, and the time in which it had moved bytes counted
towards a refusal. At full size a task has 1 to 2 GB and lasts 18 to 34 s, and in a scattered restart every task needs every node. So three resets failed a save, and
pauses of one node after another kept a restart from ending ([the bug](bugs/short-faults-failed-a-call-with-long-tasks.md)).

## The design

1. **A task that has moved bytes waits for its node** for as long as the job does, and repeats only the failed request (`aggregator/patience.rs`). One that has moved
   nothing makes way as before, so a silent node still holds up only its own cells. A task gives up after 0.5 s if another job needs its memory.
   A rival does not wait, nor does a task that has just waited in vain. Otherwise a lasting cut would cost 26 s for each try, and be refused too late.
2. **Tasks of separate aggregators outlive the coordinator's link**, since the root is a node too. The repeat says that the task must have begun: a restarted
   aggregator would otherwise write again under the same epoch.
3. **A lost task comes back in instalments** of 1, 2, 4 and so on groups (`core/plan/instalments.rs`). Each is kept, and clears the task from the refusal clock.
4. **Headway** (`core/retry/headway.rs`) excuses the time of a failed task of any kind, but only once it is further than its failed grants had been.

## Options that lost

These were weighed on paper, and not built.

- **Patience for every task from its start.** The tasks for a silent node would fill all of an aggregator's places.
- **The coordinator ends a wait once the tree shows the node to be alive.** It needs every grant polled, and throws work away beside a node that is only slow.
- **Only excusing the time in which bytes moved.** Under restarts in turn, a task that outlasts its aggregator's life would then never end, and never be refused.
- **Cutting a lost task by ranges in the coordinator.** That does not know where in the range the bytes are. The aggregator counts bytes, and says where it stopped.
- **Instalments side by side**, which would also shorten the tail after a death. The sizes of the parts would have to be guessed.

## Wrong guesses

- A link that was hung up in good order seemed to show that the job had ended. A reset can look the same, so such a task now gets 1 s.
- Only long grants were asked for again at first. But one young grant that fails has all its aggregator's grants revoked, so the oldest decides.
- The first instalment was never to wait for a node. Beside a slow node that threw away each window which had just been read.
- Instalments seemed enough for aggregators that restart in turn. But a task that waited for its next grant was still charged for the losses of others, and 6 of 36
  seeds were refused. Excusing only a task's own second loss left 8 of 48. Now any success clears all tasks that have only lost their aggregators. So a task that
  kills every aggregator is refused only 24 s after the other work has ended.

## Measurements

| script | before | after |
| --- | --- | --- |
| three resets in a long save | refused after 31 s | goes on |
| eight restarts of aggregators in turn | refused at the seventh | goes on |
| pauses of 8 s, 3 s apart, in a restart of 42 s | not ended after 110 s | 46 and 55 s |

In a first form of the simulator's `long-tasks`, with twice the bytes, the old code was refused in 11 of 24 seeds. In the job, pauses made a partial save of 750 s take 2,400.
The parts of the design were not measured apart.

## A slow node still looks silent

One of four nodes, with 1.2 million pieces, was run for a few milliseconds in every 300, in a restart of 1.5 GB through 32 aggregators. The host was overloaded, and
the results follow its load more than the build. These are the bytes read for each one restored, in single runs:

| the node runs for | old | this design | and tokio looks at its sockets every 4 or 8 polls | and pages are merged on threads | both |
| --- | --- | --- | --- | --- | --- |
| 10 ms | 1.02, 1.02, 1.03, 1.07 | 1.03, 1.07 | | | |
| 3 ms | 2.0, 2.5 | 1.05, 1.9 | 1.07, 1.3, 2.6 | 1.8 | 1.06, 1.09 |

Neither change was kept, since so few runs show no gain. The two together deserve a trial on a quiet machine.

A profile at 3 ms showed the leader's one thread in merges for 18 s on end, and then in offers. But the links fell silent later, while 32 of them received bytes into
fresh slots, and most of the time went into page faults. Handshakes followed. A likely reason why waiting does not help is that a new dial needs several turns of that
thread within 4 s. A link to a node that a task waits for anyway could be allowed a longer silence. That was not tried.

## What is left

Of 48 seeds of `long-tasks`, one is still refused. There a window takes 25 to 35 s, an aggregator lives for 44 s, and nothing got done for 38 s. The gate's test lets such
refusals pass, so only the script guards restarts in turn against them.

Strands, flat saves and rebuilds begin again whole. If one always fails after the same bytes, and takes over 20 s to get there, its refusal takes over 60 s, as before.
