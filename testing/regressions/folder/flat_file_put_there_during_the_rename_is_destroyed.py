#!/usr/bin/python3
"""docs/folder.md: "Sheaf replaces or removes only a file that it knows for its own". A save or a command has looked at DIR/FILE, and has asked
for the change to that name. A person puts a file of their own there before the file system gets to that request."""
from last_moment import *


def a_save(*before, deed=put_mine):
    folder = folder_with(*before)
    trap = Trap(folder).on(ONTO_IT, "hold")
    return survives(trap, folder, lambda: save(folder, LOAD, "f", 3, **trap.env), deed)


def a_command(held, *words):
    folder = folder_with(1, 2)
    trap = Trap(folder).on(held, "hold")
    return survives(trap, folder, lambda: folder.sheaf(*words, **trap.env))


def a_save_that_dies():
    folder = folder_with(1)
    trap = Trap(folder).on(ONTO_IT, "hold")

    def deed(folder):
        put_mine(folder)
        trap.on("@(rename|unlink|fsync) *", "kill")

    def command():
        with Job(folder, 1, 1, **trap.env) as job, suppress(Hung):
            job.save(LOAD, "f", 2)

    return survives(trap, folder, command, deed, lambda: saves(folder, LOAD, "f", 3))


outcomes = {
    "a first save": a_save(),
    "a later save": a_save(1),
    "an edit under a later save": a_save(1, deed=edit_it),
    "a save that dies, and the next": a_save_that_dies(),
    "sheaf rm --after": a_command(ONTO_IT, "rm", "f", "--after", 1),
    "sheaf rm": a_command("rename f -> *", "rm", "f"),
}
verdict(all(outcomes.values()), f"the person's file was lost in: {[case for case, kept in outcomes.items() if not kept]}")
