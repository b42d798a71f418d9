#!/usr/bin/python3
"""Promise 7. As busy_jobs_starve_a_distant_one, but the job is 300 ms from the catalog each way."""
import os
import runpy
from pathlib import Path

os.environ["VERY_DISTANT"] = "1"
runpy.run_path(str(Path(__file__).with_name("busy_jobs_starve_a_distant_one.py")))
