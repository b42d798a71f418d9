#!/usr/bin/python3
"""Rows 34 and 73: a flat DIR/FILE is one whole checkpoint, and `verify` fails if any byte of that is damaged.

A folder is restored with `cp -r`, which parts DIR/FILE from its checkpoint's image, as `rsync -a` does too. The copy of DIR/FILE
is cut short. `sheaf verify` calls the file intact without a word, and other programs read half of it.
With CONTROL=1 the copy is made with `cp -a`, and has the same damage.
"""
import os

from trap import Folder, MiB, run, saves, verdict, whole

original, copy = Folder(SHEAF_FORMAT="flat"), Folder()
saves(original, whole(2 * MiB), "f", 1)
run("cp", "-a" if os.environ.get("CONTROL") else "-r", f"{original.dir}/.", copy.dir)
os.truncate(copy.dir / "f", MiB)
verified = copy.sheaf("verify", "f")
verdict(verified.returncode != 0,
        f"DIR/f has half of its bytes, and verify exits with {verified.returncode}: {' '.join(verified.stdout.split())}")
