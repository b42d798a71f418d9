# A list of arrays with a byte order mark was refused

**Found by.** A review of the commands.

**Showed.** After an editor had saved `OUT.sheaf.json` with a byte order mark, `sheaf import` and the next export failed. With that or with CRLF, a restart took the list of a flat file for out of date, and read the whole image in order to replace it.

**Cause.** The parser takes no such mark, and lists are compared by their text.

**Fix.** `unedited_array_list` drops the mark and the carriage returns as a list is read.

**Test.** `interfaces/list_from_a_windows_editor_is_refused`.

**Cost.** None.
