#!/usr/bin/python3
"""Row 254. A model empties its restart file by MPI_File_delete, and dies. The next job asks the file system whether the file exists.
It must not start cold, since its first close would then take the last save."""
from saving import judge, whole


def story(new_model):
    model = new_model()
    if model.is_stored:
        model.path, model.env = model.dir / model.name, {"SHEAF_FILES": "rst-*"}
    model.job("whole:1")
    yield "a restart with no delete", model.job("look"), whole(1)
    model.job("delete crash")
    yield "a restart", model.job("look"), "refused"


judge(story, ("segments", "flat", "ordinary"))
