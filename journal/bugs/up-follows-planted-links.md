# `sheaf up` wrote through a stranger's links

**Showed.** A stranger made `/tmp/cluster` first, with links in it. `sheaf up` overwrote two of the owner's files, and succeeded.

**Found by.** The outside review.

**Cause.** It used whatever folder it found, and opened its draft, pid files and logs through links.

**Fix.** It refuses a folder that all may write, or in which the folder or one of Sheaf's names belongs to a user other than the caller or
root. Those files are opened without following a link.

**Test.** `interfaces/up_follows_planted_links`.

**Cost.** Root can no longer run `sheaf up` on another user's cluster.
