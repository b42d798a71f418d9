#!/usr/bin/python3
"""As catalog_of_a_busy_drill_passes_for_the_real_one, where the backup has also been restarted more often than the catalog remembers
generations. It then cannot tell that the real servers' copies are of another history, and must not take that for agreement.
"""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("catalog_of_a_busy_drill_passes_for_the_real_one.py")), {"RESTARTS": 80})
