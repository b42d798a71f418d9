#!/usr/bin/python3
"""Rows 37 and 86: a restart that has been put in place by hand is never passed over. The folder, or SHEAF_FROM, has checkpoint 60, and a
copy of 70 lands a level off. The restart must be refused. What is plainly no later checkpoint of the file must not stop it."""
import shutil

from restarting import check, conclude, model
from kit import INVALID, NOT_COMMITTED, OK, Folder, require

first = Folder()
for step in 60, 70:
    require(model(first, "ocean", step).status == OK, "the first run did not save")


def with_copies(**places):
    folder = Folder()
    for number, place in places.items():
        shutil.copytree(first.dir / "ocean.sheaf" / number.removeprefix("of_"), folder.dir / place, dirs_exist_ok=True)
    return folder


older = with_copies(of_60="ocean.sheaf/60")
for place in "70", ".", "ocean.sheaf", "ocean.sheaf/ocean.sheaf/70":
    both = with_copies(of_60="ocean.sheaf/60", of_70=place)
    check(f"70 in {place}", model(both, "ocean").status, INVALID)
    check(f"70 in {place} of SHEAF_FROM", model(Folder(), "ocean", SHEAF_FROM=str(both.dir)).status, INVALID)
    check(f"70 in {place}, and 60 in SHEAF_FROM", model(with_copies(of_70=place), "ocean", SHEAF_FROM=str(older.dir)).status, INVALID)
    check(f"only 70, in {place}", model(with_copies(of_70=place), "ocean").status, INVALID)

check("70 set aside", model(with_copies(of_60="ocean.sheaf/60", of_70="ocean.sheaf/70.bad"), "ocean")[:2], (OK, 60))
check("a stray copy of 60", model(with_copies(of_60="60", of_70="ocean.sheaf/70"), "ocean")[:2], (OK, 70))
ensemble = Folder()
(ensemble.dir / "1").mkdir()
for own in "description", "1/description", "group-photo":
    (ensemble.dir / own).write_text("the user's notes")
check("a user's own description", model(ensemble, "ocean").status, NOT_COMMITTED)
conclude()
