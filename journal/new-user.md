# A new user, on a machine with nothing installed

Our own machines hide missing steps. So we made a minimal Debian 12 (`mmdebstrap --variant=minbase`),
entered it with `chroot` as root, gave it Rust 1.95, and followed the README and the guides in a fresh clone.

## `make test` on two cores

`taskset -c 30,31 make test`, with only make and Rust there, on 41202bf with the Makefile of b92f689. It passed
in **26 min 42 s**. One run, while other work kept the machine's other cores and its disk busy.

| | seconds |
| --- | ---: |
| installing packages | 35 |
| lint | 71 |
| compiling the tests | 527 |
| 376 Rust tests, of which end to end 334 s and the simulator 219 s | 694 |
| 13 tests of MPI-IO, with their build | 185 |
| 18 tests of C, Fortran and Python, with their build | 90 |

Memory was watched and not limited: at most 6.0 GiB, as the sum of proportional set sizes every few seconds.
Debug information and incremental builds were off to spare the disk, so the defaults will take somewhat longer.

It took three runs to get there. No failure came from having two cores.

| what broke | why, and the remedy |
| --- | --- |
| chaos could not partition | It asked for a user namespace even as root, and a chroot gets none. Root now does without. |
| a test of etcd's ports | It runs curl, which `install-tools` did not install. |
| the test of an interrupted chaos run | It knew processes by their folder's path, which in a chroot is spelled from outside. It now uses the folder's random name. |
| 14 tests, on 30 cores | A change of that hour subtracted a later reading of the clock from an earlier one, and panicked. The simulator's clock stands still between two readings, so it had not noticed. |
| the test of simultaneous `sheaf up` | Our own rewording of its message had dropped the count. |

## The README and the guides

| what broke | now |
| --- | --- |
| "It needs Linux and Rust": no linker, no make | The README names both, and each guide its packages. |
| `make install PREFIX=$HOME/sheaf` installed into the clone, and failed | The prefix is `~/.local`. |
| The guides compiled a `model.c` and read a `cluster.toml` that did not exist, on more ranks than Open MPI would start | Each starts a cluster and runs a real example. |
| `make mpiio` failed unless both MPIs were installed | It builds for those that are, or says how to name one. |
| Linked after MPI's library, the layer did nothing, and a local file `sheaf:linked.h5` appeared | The guide gives the order and the symptom. |
| Debian refused `pip install` | The guide makes an environment. |
| The metrics example did nothing to a running cluster, and `jq` choked on plain logs | One example starts a cluster with both, and scrapes it. |
| `make`, `make install` and `make mpiio` each compiled again, for 35 to 77 s | They share one build. After the demo that takes 80 s, where `make` alone took 35. |

Then the shell blocks of the README and of the five languages' guides ran unchanged in another new root, with
only the packages that they name. With 12 jobs the demo took 95 s to build. C, Fortran and MPI-IO then took
1 to 5 s, Python 48 s and Rust 98 s.

Not tried: a user who is not root, another distribution, Rust 1.89, and a real Prometheus. As root, Open MPI
needs `OMPI_ALLOW_RUN_AS_ROOT` and its confirmation, as it says itself.

## The demo again, at eecc4356

In a fresh clone, `cargo run --release -- demo` built in 4 min 12 s and ran in 7 s. Every byte came back.
That was one run, at low priority on a busy machine that had the tools already, without debug information. `make test` was not run in that clone.

## Version 0.3.0

A fresh clone of 0.3.0 was tried as root, on a machine that had the tools already. Others kept it at a load of 100 to 290, and builds had six jobs at low priority.
So the times are far longer than a user's. Each is one run. `make test`, Spack and `sbatch` were not run.

| step | result |
| --- | --- |
| the demo | It built in 9.5 minutes, with 33 of processor time, and ran in 5 s. Every byte came back |
| the README's example, the tutorial, and the first commands of the guides to C, Fortran and MPI-IO | They ran as written, but for their scratch folders |
| `make install` | Outside the checkout, the heat example was built with CMake, saved on 4 ranks and restarted on 3. `sheaf bench` saved 200 MB on 16 ranks, and checked it on 6 |
| `make wheel` | It took 18 minutes, with 57 of processor time, and has 36 MB. With no Rust on the path, the Python example ran on 4, 3 and 5 ranks in turn, and the same benchmark and the demo passed |
| `pip install git+file://…` | It took 17 minutes, with 56 of processor time, and passed the same |

| what a newcomer trips on | now |
| --- | --- |
| pip says only `Preparing metadata` for the whole build | The guide says so |
| The first example of MPI-IO warns that a close has left bytes of the previous save | The guide says why |
| The tutorial's truncated file gives `failed to fill whole buffer` | Left as it is. The message does name the file, and the checkpoint that is whole |

The files that users write were saved again in other ways, such as with a byte order mark, other line ends, or numbers as texts. None was misread.

| file | variants | read as meant | refused, with a cause |
| --- | ---: | ---: | ---: |
| `cluster.toml` | 28 | 18 | 10 |
| `FILE.sheaf.json`, for an import | 37 | 20 | 17 |
| `workload.json` | 40 | 28 | 12 |

### Programs of 5ba9d2ef

Its three C examples were linked against its installed library, and ran on this one unchanged. Two of them went on from checkpoints of the old library. So did its Fortran example, once it was compiled again.
Before that it ended with `undefined symbol: sheaf_memory_mark`, which the changelog now quotes. Of its two Rust examples, one needs a `?` after `begin_save`, and the other gets a warning.
The command has lost no option, and `ls --json` and `verify --json` no key.

We also ran 84 of that commit's own tests on this version: 42 of C, Fortran and Python, and 42 of MPI-IO. Eight failed, and none for a change that the changelog lacks.

| tests | why |
| ---: | --- |
| 3 | The Fortran test adds one static variable under two names, and expects refusals that the copies of `add_fields` have made needless |
| 1 | Python now takes a view with gaps, where the test expects a refusal |
| 1 | The last whole version is kept beside a provisional close |
| 1 | A file in `SHEAF_FILES` has a signpost |
| 2 | They run the Rust examples, which had not been built for them |

In the other direction, 5ba9d2ef exported this version's compressed checkpoints and its files from MPI-IO rightly. It refused fills, repeats and new types, but called them damaged.
It exported a provisional file without a word. The changelog lacked the fills, the wording and the provisional file, and now has them.

### Code for old programs

Three things are kept only for earlier builds: `least_version`, which stores a value in the oldest format that holds it; the sweeping of `.sheaf/files` and `.sheaf/drafts`; and the ignored `encrypt` in a cluster file.
All stay. The first two change what the simulator's seeds do, which is a poor trade for some 150 lines just before a release. Without the third, old cluster files would be refused.
