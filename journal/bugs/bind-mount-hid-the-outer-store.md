# A bind mount hid the outer of two nested stores

**Showed.** As with any nested stores before their fix, saves 2 and 3 both committed over 1, and the flat file ended as 2. The inner store was named by a bind mount.

**Cause.** A change looked for other turns only along its own path, which does not pass through the outer store.

**Fix.** It also looks along each other path to its store that the table of mounts shows.

**Test.** `folder/bind_mount_hides_the_outer_store`, and a test of the table in `sheaf-net`.

**Cost.** Each commit reads `/proc/self/mountinfo`. Not measured.

**Still open.** In a container, or on a node that mounts only the inner directory, no path leads to the outer store: `folder/container_hides_the_outer_store`.
A sign in `FILE.sheaf`, which both see, was [tried and undone](nested-stores-guessed-at-rights.md).

**Found by.** A tester of the folder, by reading.
