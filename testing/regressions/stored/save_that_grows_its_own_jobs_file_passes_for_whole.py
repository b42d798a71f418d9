#!/usr/bin/python3
"""Row 250. A model gains a field while it runs, and saves its fields in several opens, the new one first. That close looks like
more of the previous save, so the first close of the save after it seems to complete a save. The restart must not read that mix."""
from saving import judge


def story(new_model):
    model = new_model()
    model.job("emptied:1:0 field:1:1 field:2:2 field:2:1 field:2:0 field:3:2 crash")
    yield "a restart", model.restart(), "refused"


judge(story, ("segments", "ordinary"))
