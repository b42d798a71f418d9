# Settings are read in one place, as people type them

**The problem.** Six of seven ordinary spellings of `SHEAF_PATHS` protected nothing, a WRF name among them. Ten files read the environment, each in its own way:
`SHEAF_EVERY_RANK=true` was off, `SHEAF_SHARED_WINDOWS=1` an error, and `SHEAF_LOG=warning` silenced the command's log. `SHEAF_FORM` started a model from nothing, and
servers ignored `SHEAF_KEEP`.

**The rule.** `sheaf_net::os::variables` has the list of settings, and one reader for each kind of value. The shim and Python ask it too. A test compares the list with the guide,
and a debug build asserts that no other `SHEAF_` name is read through it.

| choice | the other option, and why not |
| --- | --- |
| an unknown name gets a warning | an error would stop jobs whose site or script has a `SHEAF_HOME` |
| only rank 0 warns | 8,192 copies of one line. So a mistake that only another rank has is not named |
| a path that exists as it was typed wins | always trimming: a script from Windows has made `run\r` with `mkdir`, and its checkpoints would seem gone |
| every reading of a list counts | guessing whether a colon parts items: a wrong guess leaves a file unprotected, and what matched before must still match |
| at most 16 items are rejoined, and two whole paths | all runs: 100 paths would have 5,050 readings, each resolved on every rank |
| a slash in `SHEAF_FILES` gets a warning | matching it as a path would move files into the store that are at their paths today |
| ranks of one node that differ in format, `keep` or `SHEAF_FROM` are refused | the first to arrive leads, so chance decided. Between nodes rank 0's format and `keep` count, which jobs under `mpiexec -x` may rely on |

**`SHEAF_KEEP` on servers** is kept in the policy that a file's record already had room for, so no format changes. The rule is applied in the swap that commits.
A file that never had it follows `sheaf keep`. Giving every file the number of its first day was rejected, since that command would then change nothing.
