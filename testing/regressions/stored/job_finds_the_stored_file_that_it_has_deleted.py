#!/usr/bin/python3
"""Row 254. A model under SHEAF_FILES deletes its file, and then asks the file system whether that exists. It must be told no."""
from saving import judge


def story(new_model):
    model = new_model(SHEAF_FILES="rst-*")
    model.path = model.dir / model.name
    yield "the job's own look", model.job("whole:1 delete look"), "cold"


judge(story, ("segments", "flat"))
