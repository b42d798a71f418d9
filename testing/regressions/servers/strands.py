"""Telling that a job writes in strands."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import shim


def requiring_strands(rank):
    """A `wrap` for a job with two ranks on each node. The script misses unless some node's second rank reaches the servers by itself."""
    return ["env", f"LD_PRELOAD={shim(Path(__file__).with_name('strand.c'))}"] if rank % 2 else []
