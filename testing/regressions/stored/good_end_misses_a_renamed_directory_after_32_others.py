#!/usr/bin/python3
"""CONTRACT: a good end, and the writing job's rename, end doubt. A job saves a file in several opens in each of 33 dated directories. It
then saves its restart in one more, renames that directory, and ends well. The restart must open. The control has 3 dated directories."""
import os

from acts import Run, fields
from steps import verdict

run = Run("flat")
dated = [step for n in range(3 if os.environ.get("CONTROL") else 33) for step in [f"mkdir:{n}", *fields(f"{n}/rst", "a", 2)]]
run.job(*dated, "mkdir:new", *fields("new/rst", "b"), "rename:new:last")
found = run.job("read:last/rst")
verdict(found == "read=bbb", found)
