#!/usr/bin/python3
"""A model saves its fields in several opens, and then writes the last once more, as to mark its header complete. That close looks like
the start of the next save, which so seems complete one close early. The restart must not read that mix.
CONTROL=1 writes each field once."""
import os

from saving import judge


def story(new_model):
    model = new_model()
    model.job("whole:1")
    again = "" if os.environ.get("CONTROL") else "field:2:2"
    model.job(f"field:2:0 field:2:1 field:2:2 {again} field:3:0 field:3:1 crash")
    yield "a restart", model.restart(), "refused"


judge(story, ("segments", "ordinary"))
