#!/usr/bin/python3
"""Row 254. A model empties its restart file by MPI_File_delete, and dies before the next commit. The restart must be refused,
and its advice must bring the last save back. The bytes must go at the next whole commit, or when the job ends well."""
from saving import judge, whole


def story(new_model):
    model = new_model()
    model.job("whole:1")
    yield "the job's own open", model.job("delete show crash")[:7], "missing"
    yield "a restart", model.restart(), "refused"
    yield "bringing it back", model.after_accepting(), whole(1)
    model.job("delete fail:0:1")
    yield "a restart after a failed exit", model.restart(), "refused"
    model.job("delete field:2:0 crash")
    yield "a restart after a commit", model.restart(), "22"
    yield "the versions that are left after a shorter save", model.versions(), {whole(1), "22"}
    model.job("delete whole:3 crash")
    yield "the versions that are left after a whole one", model.versions(), {whole(3)}
    model.job("delete")
    yield "a restart after a good end", model.restart(), "missing"
    yield "what that has left", (model.versions(), model.leftovers()), (set(), [])


judge(story, ("segments", "flat", "servers", "ordinary"))
