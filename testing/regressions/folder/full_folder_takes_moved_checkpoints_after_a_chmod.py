#!/usr/bin/python3
"""As `full_folder_takes_checkpoints_that_were_moved_back`, but their user also runs `chmod -R` on them."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("full_folder_takes_checkpoints_that_were_moved_back.py")), {"HAS_CHMOD": True})
