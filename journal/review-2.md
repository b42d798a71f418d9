# The second independent review

The reviewer wrote none of Sheaf before the two fixes below. The [first review](review-1.md) has the plain
C interface. This one has what came later and is not in the simulator: drafts and MPI-IO, arrays, pinned
reads, saves in the background, a cluster file that changes, and the aggregators' memory of piece lists.
It then repeats every check on the round's last code, 160428d.

**Under faults, no run showed a wrong byte, a lost checkpoint, or ranks that disagree. The long chaos run
failed, with one refusal that its checker does not allow: finding 1. The checker has since
changed: see [the last section](#afterwards-two-changed-checkers-and-chaos-again).**

## How

Two C clients, for arrays and for MPI-IO, record what each rank sends and gets back. Every cell says where
it belongs and which write made it. A checker sees only the records, replays each file's history, and
compares every byte that was read. The builds are for release, with etcd, ten servers and default times.

Seven scenarios run writers and readers of both kinds on one machine, which other work kept busy: kills,
pauses and wiped disks; the same with racing writers and removals; the same with `keep = 1`; servers added,
retired and removed; drafts' owners stopped for 42 s; outages; and disks lost under an open draft. Each
ends by killing everything and wiping a server, and then reads and verifies.

The checker caught four of four falsified records. A library whose leaders call every piece list unchanged
drew 60 complaints in 12 s. Excuses are coarse: a job that loses a rank, or meets an outage, may get that
status in any call. Wrong bytes are never excused. [results/review-2.txt](results/review-2.txt) has the output.

| check | commit | faults | saves and closes that committed | compared | violations |
| --- | --- | --- | --- | --- | --- |
| these scenarios | 0c38ac5 | 102 | 1,539 | 56 GB | 0; finding 2 was still excused |
| again, after the last fixes | 160428d | 100 | 1,230 | 49 GB | 0, once the checker was mended: see below |
| the first review's, on one machine | 160428d | | | 193 whole images, in 381 calls | 0; its finding 1 is gone |
| [`sheaf chaos`](results/chaos.txt), etcd, seed 3 | 160428d | 1,080 | 3,449 | 6,138 loads | **1** |

A run of the scenarios in between, at bf826e3, had none either. No failed check was run again. At 784e049 the code was
still that of 160428d.

## The promises

They come from the contract, the README, `sheaf.h` and `docs/`. The seven of
[promises.md](../docs/promises.md) are itemised in the first review, and are not repeated.

| | promise | how it was checked | |
| --- | --- | --- | --- |
| 1 | A close that succeeds is a save, with all its promises | every later open sees it or an heir; all are killed and a disk goes | held |
| 2 | All ranks get one result from a collective call | every call, in both clients | held |
| 3 | A crash before the close leaves the previous checkpoint | ranks killed at random, with readers throughout | held |
| 4 | An owner that is stopped for 30 s loses its draft, and the close fails | stopped for 42 s | held |
| 5 | A draft has parity, and the close rebuilds a lost server's share | two disks in turn under the draft, a third before the close, a fourth after | held |
| 6 | If a write could not be stored, the close fails | nine servers of ten, or every aggregator, gone for 22 s | held |
| 7 | Unwritten bytes keep their values; `set_size` cuts, and grows with zeros | random strided, overlapping and independent writes, and sizes | held |
| 8 | An open file is a snapshot | readers stay open for 3 s while others commit | held |
| 9 | Of two opens that write, the second to close is refused | two jobs race; no version may have two heirs | held |
| 10 | A rank sees its own writes at once, and others' after a barrier | reads within drafts | held |
| 11 | A sync commits nothing; handles share a draft; HDF5 and PnetCDF; other datatypes; MPICH | the first two by reading only; the rest not at all | |
| 12 | Arrays load by name on any grid; halos are neither saved nor touched | grids and halos change at random | held |
| 13 | Cells that no rank holds keep their values, if the arrays are the same | one rank's block shrinks and moves | held, but see finding 3 |
| 14 | A load of 0 reads the newest | every load, against the successes before it | **finding 2** |
| 15 | A pinned checkpoint never gives its successor's bytes | number 1 removed and saved again 141 times, with arrays at other offsets | held |
| 16 | A snapshot may change at once, and lent memory once the save has ended | each rank draws its own mode, and overwrites its arrays at that moment | held |
| 17 | Only `sheaf_wait` gives the outcome, and it is that of a save | as 1 and 2 | held |
| 18 | A repeated layout is never served from a stale list | layouts repeat, or change on one rank, at the same address, across killed aggregators | held |
| 19 | Roles and jobs follow the cluster file, and lose nothing | five servers and aggregators added, and five servers retired and removed, under load | held |
| 20 | Memory limits | peaks of the processes alive at the end; the library's is in the first review | 150 and 34 MB |
| 21 | Python's and Fortran's own layers | Python by reading, and both by their own tests; not under faults | |

On 18, from the code: a list is used without asking only if the node has confirmed its edition in that very
attempt. Every change to a node's lists raises its edition, and a late answer can only make the aggregator
forget or ask again. No way to a stale list was found.

## Findings

1. **A job that is cut off from every aggregator, but not from the catalog, is refused. See the last section.** In chaos, a
   job of one rank was cut off so for 24.7 s. After 18.3 s its save returned `UNAVAILABLE`, "aggregator 0:
   silent for 4s". Nothing was lost, and the job went on. The checker allows a cut only success or
   `PEER_LOST`. 13f6e3f holds a refusal back only while the catalog is out of reach too, so it does not cover
   this cut. From that node it looks like the death of every aggregator, which must be refused. Either the
   coordinator learns to tell the two apart, say by asking a server whether it can reach the aggregators,
   or the promise and the checker name this one cut as a cause. It was found too late for either.
2. **A load of the newest arrays could return `EXPIRED`. Fixed in 085c791.** It is two calls, and the
   checkpoint could go between them: 32 of 338 loads beside a writer with `keep = 1`. It now starts again,
   in Python too. The scenarios no longer excuse that status.
3. **An array could be left out of a save that succeeded. Fixed in bf826e3.** If it was replicated on some
   rank, but rank 0 listed only a part, nobody saved the rest. That is the caller's mistake, but an easy one
   in Python and Fortran, where a plain array means replicated. It is now `INVALID`. This changed the protocol.
4. From the code, not seen: the close of a draft does not follow a repair as a save now does. Two disks that
   are lost within one close can fail it as damaged. The previous checkpoint is not affected by that.
   (Since reproduced in [the simulator](simulator.md), and fixed.)

One complaint was the reviewer's own. The checker learned a draft's base from its first read. In the last
outage that read rightly failed, the draft went on and committed, and 26 complaints about unknown versions
followed. Such a draft must now be built on the newest success before it was opened. The *same record* then
passed, with all of its bytes compared, and the four falsified ones were still caught. The last section
judges this change.

## Changed checks

| change | verdict |
| --- | --- |
| dcf1368 restores chaos's check of refusals | As strict as e140443: `check/calls.rs` differs only in a type annotation, and a test now pins it. Finding 1 shows that it bites |
| what remains of 721a88d | Pauses that must be survived rose from 1/4 to 3/5 of the silence, which is stricter. A trap's fault may excuse `PEER_LOST` up to 3 s early, which is slightly laxer. The lengths of ranks' faults are drawn differently: cuts that must be survived fell from a half of the cuts to a sixth, and the longest from 1.8 to 1.6 silences |
| ebb5a5b, by the first reviewer | `check/fences.rs` is again byte for byte what it was before 7b1f6c9. The simulator's tests passed with it at bf826e3 |

## Afterwards: two changed checkers, and chaos again

By a third reviewer, who wrote neither change. Finding 1 was answered in the checker (6b0b458). Sheaf itself
is as it was at 160428d.

**The old check was wrong in that case.** Promise 7 covers the loss of *an* aggregator, and this job had none
within reach. `UNAVAILABLE` means too few aggregators. `PEER_LOST`, the only failure that was allowed, would
have been untrue of a job whose one rank was alive. Nothing promises to outwait such a cut.

**The new check is much narrower than 721a88d's, but in one case laxer than the contract.** It excuses a refusal
for about a sixth of the cuts of ranks, where that one excused five sixths. A node that is cut off from
everything, from the catalog or from its job still may not be refused, nor may a rank that pauses, another
job, or a call that begins after the cut has healed. No check of bytes or of agreement changed. What remains:

- The excuse speaks of a job, but the cut hits one node of up to three. Only the coordinator's node talks to
  servers. If another node is cut off from them, nothing is lacking and the call must succeed, yet a refusal
  would now pass. No recorded violation called for the excuse for servers. It should be kept to jobs of one
  node, or to the coordinator's. **Not mended.**
- The contract does not say how long a call must try. The excuse starts at a cut of 10 s, below the
  coordinator's patience of 12 s, and covers any call that overlaps the cut, however soon it gives up.
- `check/calls.rs` is again that of 721a88d, byte for byte. All the narrowing is in one arm of `strike_run`,
  which no test pins.

**The change to the second reviewer's checker is sound.** It applies only to a draft that committed after its
first read failed, which the old checker always rejected, for want of a base and not for a broken promise.
On the saved record the old rule gives the 26 complaints and the new one none, and one draft is affected.
The assumed base is put to the test: with the version before it instead, there are 38 complaints, 37 of them
about bytes. The rule could raise a false alarm if another commit raced with the open.

**The long chaos run at 6b0b458 passed**, with the same command and seed, run once: 1,080 faults, 4,040 saves
and 7,047 loads that succeeded, and no violation ([results](results/chaos.txt)). It cut a rank off from every
aggregator three times, and from every server five times. The seed does not fix the timing, and the summary
does not say whether the new excuse was used, so this does not show that finding 1 came about again.

Since then the excuse for a cut from the servers has been limited to the coordinator's node, as asked. The long run
was not repeated after that change, which is to the checker alone.

## Afterwards: the save that hung for want of descriptors

This is finding 4 of the [first review](review-1.md#findings). With `ulimit -n 16` alone, 29b3c78 refused a save after 38 s.
It hung once its link to the catalog had also closed, which the test forces by restarting the catalog: it was still
waiting after 150 s. A server or an aggregator had taken the freed descriptor, and a call cannot even fail without the
catalog. The first reviewer's log was not kept, so it is not known that this was the same hang.

The last four descriptors are now kept for the catalog (`net/os/descriptors.rs`). With a limit of 28 the refusal had said
only "silent for 4s", because a listener without a descriptor could not answer. It now borrows one, and tells the caller.
A leader that cannot take in all its ranks fails the join, where the others used to wait ten minutes for those left out.
What remains: ranks on nodes that never got into the tree hear nothing, and wait as they would for any late rank.
