#!/usr/bin/python3
"""Rows 68 and 22: every function works in exit handlers, and every call ends. A model's handler of a signal calls exit, and its exit
handler saves. The signal comes while the rank is in a save. The handler's call may fail, but the process must end."""
import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE, client, eventually, require  # noqa: E402
from kit import Folder, NAMES, verdict  # noqa: E402

arguments = ["after"] if os.environ.get("CONTROL") else []
env = os.environ | Folder(SHEAF_LATENESS="10", SHEAF_JOB="model", SHEAF_SIZE="2").env
model = client(HERE / "saves_at_exit.c")
ranks = [subprocess.Popen([model, *arguments], env=env | {"SHEAF_RANK": str(rank)}, stdout=subprocess.PIPE, text=True) for rank in range(2)]
eventually(lambda: all(rank.poll() is not None for rank in ranks), 60)
hung = [number for number, rank in enumerate(ranks) if rank.poll() is None]
for rank in ranks:
    rank.kill()
said = [[NAMES[int(word)] for word in rank.communicate()[0].split()] for rank in ranks]
require(hung or all(said), f"an exit handler has not run: {said}")
verdict(not hung, f"ranks still there after 60 s, with a lateness of 10 s: {hung}; the handlers' saves gave {said}")
