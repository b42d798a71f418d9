#!/usr/bin/python3
"""Bad input gets an error. The input of sheaf import is mistyped, the store does not have the file yet, and the working directory has an
ordinary file of that name. The command must fail, and not store that file under the mistyped name."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

(SCRATCH / "ocean").write_text("other bytes")
done = attempt("env", "-C", SCRATCH, RELEASE / "sheaf", "import", "oceen.bin", "ocean", **Folder().env)
verdict(done.returncode != 0, f"import exits with {done.returncode}: {done.stdout.strip()}")
