# One file has one name, and a staged restart is never "nothing"

**The problem.** A model starts from step 0 when its read gives `SHEAF_NOT_COMMITTED`. Three ordinary things gave that, or a false alarm:

- On servers, `./restart` and `restart` were two files. A folder refused `./restart`, `a//b` and `$SHEAF_STORE/land`, which models build from their namelists.
- A flat restart that a workflow had copied or linked into a new run's folder was no checkpoint.
- A linked directory on the way to a checkpoint was `SHEAF_CORRUPT`, although the data was whole.

**The rule.** A name is resolved once, where it enters: in a job's call, an MPI-IO open or delete, and a command. `Backend::stored_name` does that, and
all below it takes exact names, as maintenance must. A read that finds nothing then asks `Backend::refuse_unimported`.

## Servers that hold odd spellings

| option | why not |
| --- | --- |
| make the name plain in `FileName::new` | a stored `./a` could no longer be reached, and two stored spellings would decode to one key |
| rename the records at an upgrade | several spellings must each keep their own, and an old copy of the catalog brings the old keys back |
| an index of spellings | the same, and it is a new stored record |
| list all files on a miss | up to 64 MiB for each new file, and models with dated names make one at every save |
| resolve within the swap that opens an attempt | a swap cannot guard what a prefix has selected, and a repair must not be led to another file |
| **ask for the places where a spelling can first differ** | chosen |

An odd spelling of a name of n parts first differs from the plain one by an empty part or a `.`, at one of n + 1 places. So about 2n keys and 2n prefixes
select every spelling, and nothing but odd names. New files get plain names, so on most clusters they select nothing. Nothing stored changes.
A call costs one more read of the catalog if its spelling is the stored one, and two otherwise. No server is asked, unless the catalog has restarted and is not yet verified:
an old copy could otherwise hide the spelling, and the call would then open the plain name after the recovery.

The embedded catalog took at most 8 prefixes in a read, to bound its answer. Prefixes that do not overlap now count as one.

On a cluster whose old files all begin with `./`, each call that misses reads all their records. Their number cannot grow.
Ranks of one call that spell a name differently are still refused, since servers may hold both.

## Folders

A whole path is first compared as text. Failing that, its ancestors are compared with the folder by device and inode, since `getcwd` resolves a site's linked `/scratch`.

Reading a copied-in file as if it were a checkpoint was rejected: it has no number and no checksums, and a read must not write. An executable is no restart,
since `./heat` saves `heat`. The same check covers `SHEAF_FROM`. The file is looked at before and after the checkpoints, because a first flat save or a removal may be under way.

A link counts as on the way only if it is in the place of a directory above `FILE.sheaf/`, of that, or of `N/`. Within a checkpoint it is damage, as before.

**Tests.** `another_spelling_of_a_name_starts_cold` failed 130 of 164 checks before, and `staged_restart_starts_cold` 40 of 46. `e2e/spellings.rs` has the stored spellings.
