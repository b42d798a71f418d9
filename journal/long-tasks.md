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
