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
