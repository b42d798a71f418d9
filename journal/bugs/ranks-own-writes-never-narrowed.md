# A rank's own writes never used narrower groups

**Showed.** With one server of nine down and one full, an independent write to a stored file got `SHEAF_NO_SPACE`, under a parity of two.

**Found by.** The simulator, on fresh seeds at 58ee616e: `closes` 7901178.

**Cause.** A writer may go round full servers with narrower groups only once room has been made. A coordinator allows that to its tasks. Nobody allowed it to a rank that writes to a draft.

**Fix.** It is allowed once that open has made room. Allowing it from the start would spend space that reclaiming could have saved.

**Test.** The case `NarrowDraft` of the scenario `bearable`.

**Cost.** None.
