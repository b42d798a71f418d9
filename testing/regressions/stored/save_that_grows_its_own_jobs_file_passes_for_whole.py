#!/usr/bin/python3
"""Row 250. A model gains a field while it runs, and saves its fields in several opens, the new one first. That close looks like
more of the previous save, so the first close of the save after it seems to complete a save. The restart must not read that mix."""
from saving import judge, whole


def story(new_model):
    model = new_model()
    model.job("emptied:1:0 field:1:1 field:2:2 field:2:1 field:2:0 field:3:2 crash")
    yield "a restart", model.restart(), "refused"
    yield "a word that the ends of its saves are in doubt", "only likely" in model.said and "certain" not in model.said, True

    model = new_model()
    model.job("emptied:1:0 field:1:1")
    model.job("field:2:0 field:2:1 field:3:2 field:3:0 field:3:1 field:4:2 crash")
    yield "a restart after a later job has grown it", model.restart(), "refused"

    model = new_model()
    model.job("emptied:1:0 field:1:1")
    model.job("alone:2:2 alone:2:0 alone:2:1 alone:3:2 crash")
    yield "a restart after one rank has grown it", model.restart(), "refused"

    model = new_model()
    model.job("emptied:1:0 field:1:1 field:2:2 field:2:1 field:2:0 field:3:2 field:3:1 field:3:0")
    yield "a restart after a good end", model.restart(), whole(3)


judge(story, ("segments", "flat", "servers", "ordinary"))
