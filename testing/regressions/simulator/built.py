"""The simulator that has been built already: SHEAF_SIM, or else that of the debug build."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIMULATOR = Path(os.environ.get("SHEAF_SIM") or Path(os.environ.get("CARGO_TARGET_DIR", "target")) / "debug/sheaf-sim")
require(SIMULATOR.exists(), f"there is no {SIMULATOR}: run `cargo build -p sheaf-sim`")
