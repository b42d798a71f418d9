# The first independent review

The reviewer wrote none of Sheaf, and used neither its chaos checker nor its benchmark's. The promises
below come from the contract, [architecture.md](../docs/architecture.md), `sheaf.h` and `--help`.
Arrays, background saves, the other languages and the newer documents came too late to be reviewed.

## How

A C program, linked against the release `libsheaf.so` with default settings, records each call of each
rank. It makes every buffer inaccessible for good when its call returns, so a late touch kills the rank.
A checker sees only those records. It replays the saves on a plain image in memory, and compares that
with the sum of the readers' digests. It caught each of three records that were falsified on purpose.

The runs on one machine were last made at 6c8d3f1 with this review's fixes, and those on 12 virtual
machines at 26083d8. [results/review-1.txt](results/review-1.txt) has the output of both.

**No run showed a wrong byte, a lost checkpoint, ranks that disagree, or a memory limit passed.**

## The promises

| | promise | how it was tried | |
| --- | --- | --- | --- |
| 1 | A success survives power loss everywhere | four power cuts on virtual machines | held |
| 2 | and all processes with one server's disk, also if another was down, inherited bytes too | saves of 0, 1, 3 and 50% over a lost disk; then all are killed and a second disk goes | held |
| 3 | Servers confirm afresh, from the same disk | a server returns with an old copy; a partial save; another is destroyed | held |
| 4 | Every survivor gets the same status | every call; 60 jobs with a rank paused or killed during their last call | held |
| 5 | One rank's bad argument fails all; the next call works | overlaps, overflows, nulls, names, disagreements | held |
| 6 | A failed attempt is never seen, and its number is free | the author of every number that was read | held |
| 7 | A rank without a catalog waits, and says why | no catalog for 40 s; the root's node cut off for 30 s | held |
| 8 | A reader gets the whole image or an error | a reader paused for 14 s while its checkpoint expires, is removed, or is repaired | held, but see finding 1 |
| 9 | The newest is at least the last success | every read of the newest; a catalog that was rolled back | held |
| 10 | Undeclared bytes are inherited or zero; checkpoints never change | partial saves, shrinking and growing, a removed file | held |
| 11 | A replaced aggregator is refused | virtual machines, below; not across a server's restart | held |
| 12 | Aggregator 256 MB, server 512 MB | `VmHWM`; 800 MB through two aggregators under faults, and the patterns of 13 | 187 and 46 MB |
| 13 | The library's memory | 8 million one-byte pieces a rank, 200 ranks on a node, 3 million equal pieces in a read | at most 85% of it |
| 14 | A call outlives an aggregator, a server or a catalog member | kills, pauses and lost disks, in saves and reads | held |
| 15 | A rank's death is known within 30 s | 70 nodes, so two levels: the root, a leader, a plain rank; a silent leader | 0.1 s; 21.6 s |
| 16 | With too little left, the call is refused | one server; no aggregator; no catalog at joining | held, after 13 to 15 s |
| 17 | Any pieces: unsorted, empty, one byte, gigabytes; files of 2^60 bytes | 4.4 GB in one piece; 2^60 with a lost disk and rot | held |
| 18 | Numbers rise, and one of two jobs wins | a race of 24 saves; the number 2^64 - 1 | held |
| 19 | No buffer is touched after its call | every call; leaders paused for 6 s in reads | held |
| 20 | A late rank is waited for | 30 s late; the full 10 minutes were not tried | held |
| 21 | A job's name can be used again, and runs never mix | old ranks paused in a call, and woken during the new run | held |
| 22 | The library never ends its host, handles no signal, and leaves stdout alone | a fast timer, few descriptors, a broken pipe | **finding 2** |
| 23 | Each status means what the table says | all ten were provoked, `NO_SPACE` on full file systems | **finding 1** |
| 24 | A client needs the key | a wrong one and none | held |
| 25 | `degraded_bytes`, `verify`, repair within 10 s, `rm` frees space | lost disks, rot, full disks | held |
| 26 | Each command's line, its JSON, and its exit status | `demo`, `up`, `down`, the roles, `run`, `status`, `ls`, `rm`, `export`, `import`, `verify`, `bench --workload` | held |
| 27 | Launchers' variables; the cost model; the target's times | not tried | |

## On 12 virtual machines

Three ran etcd, six a server, and three an aggregator. Two of those also ran four ranks each, which saved
files of 197 MB, or of 983 MB in the aggregator's partitions. The record has 171 calls and no violation.

| fault | what happened |
| --- | --- |
| Power loss on all, three times, within about half a second of a success; two were in the next save | The next job read that checkpoint, every byte right. So it did after a fourth, at the end |
| A server destroyed for good during the third of these | The first read took 5.0 s |
| A second one destroyed under load | That save took 4.4 s. Redundancy was whole again on the four that remained |
| An etcd member replaced by a machine with an empty disk, under load | It joined anew. Another member was then cut off for 12 s, in which 12 calls succeeded |
| An aggregator cut off from all for about 5 s in mid-flush, both ways and then one way | Replaced after 4 s, and the saves succeeded. The servers refused **nothing**: no stale write reached them |
| The same, but cut off from the ranks only, with its link slowed to 8 Mbit/s | Replaced after 4 s. The servers refused **8** writes, and the image was right |
| The root's node cut off for 30 s | The other node had `PEER_LOST` after 20 s. The root's waited, and had the same once healed |

The servers had refused 55 other writes during the earlier faults. Their counter does not say whose.
`sheaf chaos audit` cannot finish while a server is gone for good; only its first count was used.
(Since then it can, with `--gone`.)

## Findings

1. **A read can return `CORRUPT` for a checkpoint that is intact. Fixed since.** A reader keeps the manifest
   that it began with. Pause one rank for 14 s; meanwhile replace a disk, wait for `degraded_bytes` to be
   zero, and do so again. The read fails, twice in two tries, although repair had kept up. No byte is
   wrong, and it takes two losses within one call, but the status tells a program to give the checkpoint
   up. From the code, a partial save has the same weakness. The remedy is to take the repaired root from
   the catalog, hold it, and try again before saying `CORRUPT`. Reads and saves now do so.
2. **The library could kill its host. Fixed.** It logs a failure on the caller's thread, so a standard
   error that nobody read raised `SIGPIPE`.
3. **Its log had colour codes in files. Fixed.**
4. With `ulimit -n 16` one save had not returned after 75 s. Other limits from 5 to 33 gave a status.
5. `sheaf status` exits with 0 when its key is wrong. It does report the redundancy as unknown.

Five other complaints were the reviewer's own: ranks killed one after another, a crash of the client when
it had no descriptor, a hang-up from an ending shell, waiting for the repair of a checkpoint that had lost
two servers, and expecting hostile file names to be accepted.

## Checks that their authors changed after a failure

| change | verdict |
| --- | --- |
| 7b1f6c9: the fence check ignores trailers | Weaker, and no longer needed. **The strict check is back**, and passes |
| 8902f7f: 240 s and not 30 s while a server crawls | As strict as the contract, which has no other figure for this. But it is weaker than before, and for files of kilobytes it catches little more than a hang. With 30 s, seeds 0 to 19,999 now pass; the wait for a crawling server's sync is still in the design, so that was not restored |
| 2c3e9a9: only a job's own deaths are timed; frames are copied | Sound. The 30 s run from the rank's real end, 6,774 deaths were timed, and the real transport copies too. The promise is about deaths, not lateness |
| 5a6a912: every server is scrubbed before rot is forgiven | Sound. It stands for the daily patrol, which checks the stamp by the same function, and every server must still answer. It would not notice a patrol that stopped doing so |
| 7e1c78e: a sender waits for room | Stricter: it puts back the pressure that 2c3e9a9 took away |
| 721a88d: `UNAVAILABLE` allowed to a node that is cut off | Too lax, since that status blames the cluster. Already undone by dcf1368, with the fix in 13f6e3f |
| 721a88d: a trap's fault dates from its setting | Sound. It tightens the 30 s, and excuses a `PEER_LOST` at most 3 s early, in a run that does lose a rank. Pauses that must be survived became longer |
| `floods` no longer decodes the catalog's answers | **Not as strict, and the flaw is open**: 8 MiB decodes into 419 MB, against a node's 128 MB. Only a catalog with the cluster's key can send that, and the contract does not promise to withstand one, but the claim that no message allocates without bound does not hold for it. (Since fixed for the embedded catalog, and the case restored) |

Three later changes were judged by a second reader, who wrote none of them.

| change | verdict |
| --- | --- |
| d44f3bb: the model's `AnyBase` bug keeps numbers in order | Sound. Since c6213fe a record whose numbers fall does not decode, so the old bug crashed the explorer before any promise was judged. The promise and the scenario are unchanged, and the bug is narrower, so no easier to catch. It is caught in 20 steps, as before; with it disarmed, the test fails |
| b01a71a: a foreign stamp has format 999, and not 2 | Sound, and as strict. Our own format became 2 in 6f07492, so the old edit changed nothing and the folder was rightly served. With a member that ignores the format, the new test does not pass. But it then hangs instead of failing, since `Rig::refusal` waits for the member without a limit |
| 4633a89: the system says `CORRUPT`, and the simulator's check stays | Right, from reading the code. A held checkpoint has not been reclaimed, so `EXPIRED` hid a real loss. It also changed a partial save whose base is damaged and no longer kept, from `CONFLICT` to `CORRUPT`, which the check did not ask for: it allows both. What remains is that a held checkpoint which is no longer kept is not repaired, so `CORRUPT` from a long call need not mean that the newest is damaged |
