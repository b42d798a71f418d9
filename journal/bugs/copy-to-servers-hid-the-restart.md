# A copy to servers hid an MPI-IO model's restart

**Showed.** `sheaf copy RUN/m.rst` from a folder succeeded, and the model then found nothing. The other way, the copy was refused.

**Found by.** A tester, which was a language model.

**Cause.** The copy got the name that the file has within the source. Servers know such a file by its whole path.

**Fix.** A whole path is resolved in each store for itself. One that lies outside a folder loses its first slash there.

**Test.** `stored/copy_between_a_folder_and_servers_hides_the_restart`.

**Cost.** A copy to servers by a whole path now has that path for its name.
