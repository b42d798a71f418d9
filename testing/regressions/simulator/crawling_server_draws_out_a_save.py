#!/usr/bin/python3
"""Promise 7: once too few servers are left, the error comes within 60 s.
Of three servers one is dead, and each frame and disk call of another takes up to 1 to 3 s. A save may succeed, or be refused in time.
Seed 230099 of `jobs` showed the same at f2a3dec."""
from built import *

sweep = attempt(SIMULATOR, "--scenario", "dead-and-crawling", "--seeds", 100, "--enough", 100, timeout=600)
require("seeds broke a promise" in sweep.stdout, f"the simulator did not run to its end: {sweep.stderr[-200:]}")
print(sweep.stdout)
verdict(sweep.returncode == 0, sweep.stdout.splitlines()[-1])
