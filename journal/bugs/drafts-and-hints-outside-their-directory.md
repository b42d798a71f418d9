# Drafts and names could be read outside their file's directory

**Found by.** A tester of long use and of several users.

**Showed.** After `chmod 700 DIR/run` under an open file, another user read its bytes and its checkpoint in `.sheaf/drafts`. With `DIR/run` at mode 711, he found the file's name in `.sheaf/changing`, and exported it.

**Cause.** What lay in `.sheaf` imitated the rights of the file's directories, once, and only the right to enter them.

**Fix.** That imitation has gone.

- A writer's draft lies in `FILE.sheaf/.work/drafts`. An open that may not write there keeps it in `.sheaf`, closed to every other user.
- So does a reader. At first his lay with the file too, and his reads failed once that was deleted or moved by hand (`folder/open_reader_fails_once_its_file_is_deleted_by_hand`).
  A reader in another user's folder still has that, since the owner could not free a closed draft of his.
- A hint holds 16 bits of a digest for each directory on the way, so following it takes the right to list those. Its name is still the digest of the file's, by which a right guess can be confirmed.
- Two small files in `.sheaf` still hold a name: a save's slot, and a draft's pointer. Only their own job reads them, so they always have mode 600.
  To do without them, every process that uses a draft or settles a save would have to be told the name.

A `chmod` of a flat file alone, while it is open, still does not reach its draft.

**Test.** `interfaces/draft_stays_readable_after_its_directory_is_closed`, `interfaces/name_in_a_directory_that_cannot_be_listed_is_readable`.

**Cost.** An open syncs one more small file, and each look at a draft reads one more. Deleting or moving `FILE.sheaf` by hand now ends the opens whose drafts lie there. A colleague cannot free a dead job's draft that lies in `.sheaf`.
