# Keeping `make test` under a quarter of an hour

`make test` had grown to about 22 minutes on 32 cores. No test, seed count or workload was to be cut.

## Where the time went

Everything ran in one line. These times are from one run, which other work on the machine slowed in its second half.

| part | seconds | what limits it |
| --- | ---: | --- |
| lint, and then the build | 27 and 114, with the dependencies built | the chain of crates. Most cores are idle at its end |
| end-to-end tests | 260 | timeouts that the tests wait out, and syncs |
| the other crates' tests | 70 | the same |
| the simulator | 950, most of it under that other load | processors |
| MPI-IO, four files at a time | 446 for the longest file alone | that file's classes run one after another |
| the Python package | not timed | it compiles the library again, with other features |
| the bindings' tests | 159 | one test at a time |

## Options

| option | verdict |
| --- | --- |
| everything at once | No. Tests of real processes have real timeouts, and would share one disk and 600 threads of the simulator |
| cargo-nextest | No. It would have to be compiled first, and it knows nothing of the Python suites |
| pytest-xdist for the Python suites | No. Splitting by class is enough, and keeps the runner that they were written for |
| rounds of real processes, with the simulator beside them at idle priority | Chosen, in `scripts/test-all` |

- The simulator has virtual time, so being starved cannot change its result, and at idle priority it delays nobody.
- Lint and the Python package have target folders of their own, and are built beside the main build. The package must not share
  one: `libsheaf.so` has no hash in its name, so a build with other features replaces it under running tests.
- Debian's packages are still installed first. Installing gfortran can upgrade the C compiler that the build is using.
- The list of test programs comes from `cargo metadata`, and that of MPI-IO's classes from `unittest`, so a new one cannot be left out.

## What it costs

From a clean checkout of `337f8d0`, on an idle machine that had the system's packages, `make test` took 13 minutes. `make test-ceph` took 9 more.

On a machine that others keep busy, the simulator gets almost no time until they stop. With a load of 120 to 190 on 32 cores, the
build ended after 285 s, the first round after 644 s and the second after 1,166 s, and the simulator had hardly begun. Of the
second round, 300 s were the timeout of a test that hung on [a real bug](#a-hang-that-the-load-showed).

With a load of over 200, a second run had two failures besides a stale unit test. A swap of 4 MB in etcd passed Sheaf's limit of 5 s. The MPI-IO tests were running too, and may or may not have been the cause, so the crates' tests now have a round
to themselves, as they had before. And MPICH's `mpiexec` failed after its job had given the right answer, because the test closed its input just as the job ended. That input now stays open.

## The release build

What ships has no hooks for faults and no overflow checks, so the end-to-end tests now run on it too, as a round of their own. Only the
command and its end-to-end tests are built for that, at low priority beside the first two rounds. Tests that need hooks are listed as ignored, with the reason.
Chaos runs, and says that it has no faults at named steps. The build takes 21 minutes of processor time. With a load of over 200 from other work, the round took 386 s with
ten tests at a time. The whole of `make test` has not been timed since.

## A hang that the load showed

In an ordinary path, a rank copies inherited bytes under a lock, which is a file. If removing that file failed, a rank that was waiting
for the lock waited for ever. The test that fails each call in turn showed it only when the failing rank took the lock first.
The holder now says so in the draft's state file, and those who wait fail too. If that write fails as well, a thread goes on trying to remove the lock.

## A process for each end-to-end test

With a load of 50 to 100, two tests failed in healthy jobs: "rank 4 lost its node's leader: Broken pipe", and "node n1 does not serve its pieces:
silent for 4s". That was no race in Sheaf. The tests play ranks on threads, and all of them shared one process of several gigabytes, which other tests
forked to start servers. A fork holds the lock on the address space for up to a second, and leaves every page to fault again. A thread that touches
memory then gets one step further for each fork, while a thread that only counts silence runs on time. So a leader gave up its own rank, as it should.

These are 55 of the tests, 32 at a time on 8 busy cores, one run each. A stall is over a second in which a rank or a leader did not poll its sockets.

| | time in about 100 forks | stalls | the longest |
| --- | ---: | ---: | ---: |
| one process | 31 s, in the first minute of another run | 403 | 18 s |
| the same, with no lock of the buffer pool held across `mmap` | | 410 | 19 s |
| that, and without the test of 4 GiB | 22 s | 181 | 9 s |
| a process for each test | 0.4 s | 7 | 4 s |

- The pool's locks were a wrong guess. Stalled threads did wait for them, but without them they waited as long in page faults, so they stay.
- With one more thread that only forked, stalls reached 62 s, and a job lost a node in the same way. The two messages themselves did not come again.
- Starting servers without a fork would take unsafe code in what ships, only for the tests' sake, and ranks are started with a fork too.
- The leader said nothing when it gave up its last rank, which hid the cause. It now logs that.

The same run found a real race: "catalog-2 ended as it started", with nothing in that member's log, because it had not ended. `sheaf up` looked at
the member's child to see whether etcd was paused, found `etcd --version` just as that ended, and took this for the member's death.

## Three lanes

The gate grew again, to 34 minutes on 32 cores, and the aim was 20. It ran five rounds in a row, each of which mostly waited, and made two release builds.

| change | why |
| --- | --- |
| one release build | The command's dev-dependencies turned on test features, so its end-to-end tests compiled everything again. Only one module needed those, and it moved to the store |
| three lanes in place of five rounds, on 16 cores or more | The scripts used 2,006 s of processor time in 991 s, and the end-to-end tests 1,060 s in 317 s, without their servers |
| scripts start while processors are free, up to 24 on 32 cores, the slow folders first | Ten at a time left most cores idle |

There is no time from an idle machine yet, and so no gain for each change alone. In one run from a fresh clone, with CephFS, while other work kept the load between 100 and 380:

| part | from | to |
| --- | ---: | ---: |
| debug build; release build | 0 | 289; 541 s |
| end-to-end tests, the crates', and those of the release | 289 | 1,317 s |
| bindings, MPI-IO and the recorded check | 538 | 1,527 s |
| regression scripts | 541 | 1,532 s |

The simulator, at idle priority, had not ended by then. One script, `servers/etcd_outgrows_the_reserve`, took 719 s, and so sets the floor after the release build.

## The scripts by themselves

With over 950 scripts, the third lane met a chance failure in nearly every run, and CI met three in one. Each was a race in Sheaf, and has its entry in [bugs/](bugs/).
But the scripts plan their faults, and a starved server is one more that nobody planned. So they now start once the other parts have ended, at most 20 at a time on 32 cores.
No script's limits, timing or workload changed. To look for such races, run `testing/regressions/run -j 32` on a busy machine.

## Parallel builds, and the longest scripts first

| change | why |
| --- | --- |
| the release build no longer has `codegen-units = 1` | The largest crates were compiled one after another, each on one core |
| `--profile quick`, with no link-time optimisation | Timing a change needs optimised code, but not the last few per cent |
| the scripts run beside the simulator | It has idle priority and virtual time, so it starves no server |
| the scripts in `seconds.txt` start first | One that started last ran by itself for minutes |
| the scripts share one cache of compiled programs | Many compiled the same C file |

The release build took 613 s, with 2,481 s of processor time, while other work kept the load near 150. That is no figure for an idle machine.

## What the parallel build costs

An idle machine of 32 cores ran 5ba9d2ef and 56f6b6bf in turn, three times each, with `sheaf bench -n 16 --nodes 4`. The figures are medians in seconds, with their ranges. Each was built once.

| | 5ba9d2ef | 56f6b6bf |
| --- | ---: | ---: |
| a cold `cargo build --release -p sheaf-cli` | 480 | 181 |
| the command's size | 41 MB | 69 MB |
| 2 GB of `cirrus` on servers: save | 1.69 (1.53–1.77) | 1.75 (1.69–1.97) |
| its restart | 0.75 (0.70–0.91) | **1.01 (0.98–1.33)** |
| the same in a folder: save | 0.82 (0.82–1.38) | 0.87 (0.79–0.92) |
| its restart | 0.72 (0.60–0.74) | 0.76 (0.68–0.83) |
| 64 MB of `tiny` in a folder: save | 0.094 (0.093–0.098) | 0.102 (0.098–0.109) |
| its restart | 0.194 (0.184–0.202) | 0.208 (0.201–0.215) |

Every median is worse, and the restart on servers by 35%. The later commit also has checksums on all bulk data, so this does not say how much is due to the build.

So one commit, 09a346f2, was then built both ways. The same idle machine ran each build three times in turn, with four saves and four restarts of 2 GB in each run.

| | `codegen-units = 1` | the default, 16 |
| --- | ---: | ---: |
| a restart: the median of twelve, and their range | 0.79 (0.71–0.86) | 0.79 (0.69–1.02) |
| its processor seconds a GB, in the three runs: ranks | 1.48, 1.42, 1.40 | 1.43, 1.40, 1.36 |
| aggregators | 2.44, 2.39, 2.38 | 2.34, 2.34, 2.28 |
| servers | 1.93, 1.88, 1.97 | 1.90, 1.90, 1.84 |
| a save | 1.71 (1.33–1.99) | 1.65 (1.48–1.85) |

**The parallel build costs nothing that can be seen, and stays.** The hot loops are ring's assembly, the C library's copies and explicit vector code, which no inlining changes.
Nor did 09a346f2 show the slow restart, although it has the checksums: its 0.79 s lies within the range of 5ba9d2ef above. One thing is unexplained. The third restart
of a run was the slowest in all six runs with 16 units, of this commit and the next, at 0.88 to 1.03 s. With one unit it took 0.78 to 0.90 s. That build always ran first.
A later comparison with 5ba9d2ef, both with 16 units, showed [the slow restart again](processor-time.md#the-result-every-aim-is-missed). So its cause is in the code or in the benchmark, and is still to be found.

## Eight units a crate

With 16 units the command's code and data grew to 59.6 MB, of which 17.5 were further copies of functions that several units use. All of it counts towards a node's limit on memory,
and `a_short_peak_past_any_limit_on_memory_fails_the_command` passed that by 0.06 MB. With eight units, a debug build of the command has 53.1 MB.
