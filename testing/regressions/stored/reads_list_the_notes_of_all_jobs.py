#!/usr/bin/python3
"""Each read from SHEAF_FROM lists a directory of notes, which jobs that only read leave behind. One such job reads 12 files. Their notes
must not all be in one directory."""
from steps import *

FILES = [f"f{index}" for index in range(12)]
other = Folder()
take(other, [step for file in FILES for step in [f"open a world new sheaf:{file}", "write_all a 0+ 8 a", "close a"]])
own = Folder(SHEAF_FROM=str(other.dir))
take(own, [step for file in FILES for step in [f"open r world read sheaf:{file}", "read r 0 8", "close r"]])
notes = found_in(own.dir, ".sheaf/reads/**/*@*")
require(len(notes) >= len(FILES), f"the job left only {len(notes)} notes")
places = len({note.parent for note in notes})
verdict(places > 1, f"{len(notes)} notes are in {places} directories")
