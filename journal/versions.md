# Telling builds apart

Three builds with different upgrade steps all printed `sheaf 0.2.0`. A version now has the commit, for finding those steps, and a digest of the sources, for builds that
share a commit or have none. A tarball gets its commit from `git archive`, through `export-subst`.

| where to put it | verdict |
| --- | --- |
| In the library's crate, taken anew at each commit | Every commit would recompile the simulator, the benchmarks and all else above it |
| The linker's build id, read at run time | Free, but it differs between the command, the library and Python, and names no commit |
| Only a digest of the library's own sources | No further compiling, but two builds with different layers or commands look alike |
| A crate at the top, with `libsheaf.so` split off into `crates/c` | Built (2cd6aa15), and removed. A commit recompiled little, but `cargo build -p sheaf` no longer left `libsheaf.so`, on which scripts rely |
| **Beneath the library, taken anew when a source that ships changes** | Chosen. A commit alone compiles nothing. An edit of the command or of a binding now recompiles the library too |

The commit is the one that was checked out when those sources were first compiled. So two builds of the same sources have one digest, and may name different commits.

The build script lists the files that it reads, and not their folders. Python's `__pycache__` would otherwise have Cargo link the library again in the middle of the tests.
