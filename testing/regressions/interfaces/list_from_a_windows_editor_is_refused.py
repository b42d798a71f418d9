#!/usr/bin/python3
"""Import is the reverse of export. A list of arrays that an editor has saved with a byte order mark, or with CRLF, is the same list: to an
import, to the next export, and to a restart beside a flat file."""
from restarting import check, conclude, model
from kit import OK, SCRATCH, Folder, require


def edit(path, mark, ending):
    path.write_bytes(mark + path.read_bytes().replace(b"\n", ending))
    return path.read_bytes()


for case, (mark, ending) in {"BOM": (b"\xef\xbb\xbf", b"\n"), "CRLF": (b"", b"\r\n"), "both": (b"\xef\xbb\xbf", b"\r\n")}.items():
    first, second, out = Folder(SHEAF_FORMAT="flat"), Folder(), SCRATCH / case
    require(model(first, "ocean", 70).status == OK and first.sheaf("export", "ocean", out).returncode == 0, "the export failed")
    edit(SCRATCH / f"{case}.sheaf.json", mark, ending)
    check(f"{case}: the import", second.sheaf("import", out, "ocean").returncode, 0)
    check(f"{case}: a restart from that", model(second, "ocean")[:2], (OK, 70))
    check(f"{case}: the next export", first.sheaf("export", "ocean", out).returncode, 0)
    listed = first.dir / "ocean.sheaf.json"
    edited = edit(listed, mark, ending)
    check(f"{case}: a restart beside it", (model(first, "ocean")[:2], listed.read_bytes() == edited), ((OK, 70), True))
conclude()
