#!/usr/bin/python3
"""Row 26: the library never aborts its host. A program joins on a thread with 64 KiB of stack, and gets SIGSEGV. No guide says how much a
call needs. The call must work, or give a status. CONTROL=1 gives the thread 1 MiB."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, attempt, client, require, verdict  # noqa: E402
from common import HERE  # noqa: E402

done = attempt(client(HERE / "small_stack.c"), 1024 if os.environ.get("CONTROL") else 64, "join", **Folder().env)
require(done.returncode != 99, "no thread was made")
verdict(done.returncode >= 0, f"the program ended with {done.returncode}")
