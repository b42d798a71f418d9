# The catalog

Every outcome is decided by one compare-and-swap. A lost write here is a lost checkpoint, and a stale read is
two ranks with different answers. Speed matters much less: a checkpoint makes a handful of calls.

The trait has two calls, a read of several keys at one moment and a swap of several keys. Behind it is a map in
memory, one process on redb, or three etcd members. `crates/catalog/tests/catalog` runs the same tests on all three.

## What it costs

One shared 32-core machine, over loopback. The table is the last of three runs, and all three are in
[results/catalog-timings.txt](results/catalog-timings.txt). Medians, unless it says otherwise.

| | embedded | etcd | worst of the three runs |
| --- | --- | --- | --- |
| read, one client | 0.16 ms | 1.3 ms | 0.16 ms, 1.8 ms |
| swap, one client | 0.43 ms | 1.6 ms | 0.43 ms, 2.0 ms |
| swap, 64 clients | 1.1 ms | 5.6 ms | 1.2 ms, 7.1 ms |
| 512 new clients connect and read, until the last | 0.17 s | 0.11 s | measured once |
| 8,192 do | 1.7 s | 2.8 s | 4.1 s, 10.8 s |
| 8,192 connect and swap | 1.6 s | 3.5 s | 3.8 s, 25 s |
| restart of all members, until all serve | 14 ms | 1.6 s | single restarts: 21 ms, 10.9 s |

The longest wait among 24 clients when one etcd member is struck falls into two groups, which we take for
followers and leaders. A pause costs 0.4 s or 1.6 s, and a death under 30 ms or 1.2 to 1.7 s. The next call takes
4 to 8 ms. The worst in any run, with a load average of up to 67, was 3.0 s. The election timeout is etcd's
default of one second, with pre-vote. A shorter one was not tried: syncs on this disk stalled for up to a second.

A member rejoins in 0.2 to 0.6 s, or else in a little over 7 s (8 times in 27, and three more took about 2 s).
etcd's log then shows that the proposal with which it announces itself timed out. That delays only its serving of
clients, who meanwhile use the other two. Our guess is that the answer reached it inside a snapshot.

## Embedded

One task commits all waiting swaps with one sync. Reads use a snapshot that is taken after each commit and before
its swaps are answered, so they never wait for a sync and never see what a crash could undo. The first error from
the disk ends the process. A long answer is read once and then fetched in pages, which is simpler than holding a
snapshot open across requests, and works over any storage, the simulator's too.

## Talking to etcd

| option | |
| --- | --- |
| the JSON gateway | needs an HTTP client, JSON and base64, and keeps a second interface open. Not built |
| `etcd-client`, on tonic | needs protoc to build, and has its own ideas on retrying. Not built |
| **gRPC by hand, on `h2` and `prost`** | four methods: about 200 lines of messages and 170 of transport |

**Reads go through the log**, because this etcd can serve a stale read after a pause. The usual way is to add a
put, which makes a revision for each read and is refused once etcd is full. A delete in the branch that is never
taken is enough. A test finds the key that was read in etcd's log, and fails without that delete.

**When to give up on a member.** A fixed timeout is too long for a dead member or too short for a busy cluster.
Instead, after 0.4 s the client sends an empty transaction to each member in turn, and gives the request up only
when one of these comes back first. If everything is slow, nothing overtakes and nothing is sent twice.

**A swap that was given up is not gone.** It can wait in a paused member's socket. Suppose that it creates a key,
that its second copy succeeds elsewhere, and that the key is later deleted: when the member resumes, "the key is
absent" holds again. This is real: with the guard taken out, the test for it saw a deleted key come back on its
first run. So every swap also expects one shared key, the *era*, to be unchanged, and a client changes that key
before it sends a swap again. Others then bounce once and learn the new era. A token for each client would bounce
nobody, but would leave keys to clean up. A swap that ends in `Unknown` can still land later, as the trait says.

## A member that returns

The rule for a start without a quorum has since changed, and two members now go on: see [two-of-three.md](two-of-three.md).

Raft assumes that a disk remembers. Let A and M acknowledge a write while B lags. If M returns with an old disk
while A is away, M and B elect one of themselves, and the write is gone. Nothing on those two disks shows it: they
look just like an honest pair.

| rule when there is no quorum | old M, lagging B, A returns a moment later | the same, A stays away | honest pair, A lost |
| --- | --- | --- | --- |
| start from the disk, as etcd does | **write lost** | **write lost** | goes on |
| wait for all three, then start all | a race that B can win | waits | **waits for a person** |
| **wait for all three; the last in line stays out** | safe | waits | waits for A's empty replacement |
| that, but after 10 s files that are no copy go on | safe | **write lost**, unless M is seen to be a copy | goes on after 10 s |

The rule is in `etcd/startup_check.rs`. While the other two have a quorum, a starting member does not ask whether
its disk is old: it sets the disk aside, is removed, and is added under a new identity. Learners add nothing here,
since the removal needs both other members and the new identity has promised nothing. Without a quorum, the
waiting members compare the ends of their logs, and the one furthest behind stays out until the others have
elected.

**We first chose the last row** (it is in f80088f), and knew a copy by file times that no program can set. We knew
too that a virtual machine put back from a snapshot would pass, and thought that far-fetched. The
[third review](review-3.md) did it, with the third member merely paused for 30 s, and 50 commits were lost. The
servers noticed, but a refusal brings nothing back. A pause must cost only time, so the 10 s are gone, and with them
the file times. The price: while one member is away, another that restarts waits for it, or for its replacement.
The test that two go on alone became one that they go on once the third is replaced, and a new test, which the old
rule fails, has the snapshot.

**Our first version of the rule was wrong**, as writing its test showed. It let a member start as soon as any
waiting member was behind it. Then an old copy starts because the lagging member is behind it, the lagging one
starts after 10 s because its own files are honest, and the two elect. Now all three must be present.

### What is left

The first two of these lost commits in 0.2. They now cost a `sheaf recover`: see [recovery.md](recovery.md).

- An old disk and a lagging one can still elect, if the third member dies in the second between the roll call and the
  election. Then only the storage servers' count of commits notices, and the ledger refuses the catalog. The third
  member's data is in its `discarded/` until it next starts anew.
- If two of the three disks are old or blank, a write may have no copy left. With two blank ones there is no
  quorum, and a person must restore the catalog from the third.
- If a member dies in the few milliseconds between another's removal and its addition, the catalog waits for it.
- Reading the end of a log depends on etcd's file format, and the flags on its version. Only 3.4.23 was tested.

## Keys

Both of a member's ports demand the cluster's key in the handshake, so `/metrics`, `/debug` and the rest need no
guards of their own. A test tries them with no key, with another key and with no TLS. We had expected one
certificate to do for all members, but etcd checks a peer's certificate against the host in its address, and has
no flag to turn that off. So the cluster's key is also its authority's, and each member signs a certificate for
its own address when it starts.

## The records

**A rank must be able to ask for an outcome that it never heard of.** If the coordinator dies before
telling anyone an attempt's id, an id issued by the catalog is of no use. So an attempt is named by its
run and the number of the call, which every rank knows in advance.

**One record a run, not one an attempt.** We first sketched a key for each attempt, and could find no safe
moment to delete it: a swap that timed out may land later and bring it back. But a call is decided only
once every rank has entered it, and so has returned from the one before. One outcome is therefore enough
to keep. Giving up sets a flag in the same record, so "committed" and "lost" race on one key. Reads and
refusals go through it too, or a coordinator that died while announcing one would split the ranks.

**Every change is a rule that can be applied twice.** Read, apply a pure function, swap; on any doubt,
start again. There is no code for "did my swap land?".

**Fences are kept in the catalog, not on the servers' disks.** A server asks before its first write for
an attempt, and trusts the answer for 2 s. That holds across a restart and, unlike a fence on disk, across
an empty disk too. It costs a server one read an attempt every second or so while it is being written to.

The rest of this section describes 0.2. [recovery.md](recovery.md) has what replaced it, and closed its gaps.

**A rollback is noticed by counting commits.** The store's own revision will not do, because a catalog
that was rolled back goes on writing and soon passes any mark. `commits` rises only when a file changes,
and no file changes until the count has been checked against a quorum of servers, so a catalog that is
behind stays behind. Servers are told before the ranks are, which adds one small sync to a commit. The
alternative was a keeper that finds every object unreferenced, and deletes them all.

That was the intent, and the [third review](review-3.md) found three paths that did not keep to it, all under jobs that
were running while the catalog was put back: opening a call, reading and ending a draft, and a commit that used the count
from when it opened. Our tests had only started jobs afterwards. Each now asks the servers first. The check remains a second
line of defence, with gaps: a caller that is paused or cut off between asking the servers and asking the catalog has an old
count again, and a commit whose reply is lost, and which the catalog then forgets, is reported as failed. A job that joined
after the copy was made waits, and logs that there is no record of its run. `sheaf top` and the metrics make no check.
