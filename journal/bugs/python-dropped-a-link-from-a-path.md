# With `link/..` in a path, Python read another folder than C did

**Showed.** The model saved step 70 under `SHEAF_STORE=$PWD/../restart`, and xarray read step 3 of another run.

**Found by.** A tester of the clients.

**Cause.** `os.path.abspath` drops `link/..` as text.

**Fix.** `Path.absolute`, which leaves `..` to the kernel. `resolve` would look for a cluster's key beside the target of a linked cluster file, which C does not.

**Test.** `interfaces/python_reads_another_folder_through_a_link`.

**Cost.** None.
