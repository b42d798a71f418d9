"""Puts the helpers of the folder's regression scripts within reach."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "regressions" / "folder"))
import name_changes  # noqa: E402
import trap as kit  # noqa: E402

__all__ = ["kit", "name_changes"]
