#!/usr/bin/python3
"""A model never starts cold by mistake. One job saves under one spelling of a name, and jobs and commands ask for another."""
from restarting import check, conclude, kept, model
from kit import INVALID, OK, SCRATCH, Cluster, Folder

(SCRATCH / "bytes").write_bytes(bytes(8))


def try_spellings(store, spellings):
    step = 0
    for saved, asked in zip(spellings, spellings[1:] + spellings[:1], strict=True):
        step += 10
        check(f"saving {saved}", model(store, saved, step).status, OK)
        check(f"loading {asked}", model(store, asked)[:2], (OK, step))
        for words in [("ls", asked), ("verify", asked), ("export", asked, SCRATCH / "out"), ("import", SCRATCH / "bytes", asked),
                      ("rm", asked, "--after", step)]:
            check(words, store.sheaf(*words).returncode, 0)
    check("the files", kept(store), {"RESTART/ice": [step]})
    store.sheaf("rm", spellings[-1])
    check("the files after rm", kept(store), {})
    for name in "Tromsø 海", "wrfrst_d01_2027-01-08_06:00:00":
        model(store, name, 1)
        check(name, model(store, f"./{name}")[:2], (OK, 1))


relative = ["./RESTART/ice", "RESTART/ice", "RESTART//ice", "RESTART/./ice"]
for format in "segments", "flat":
    folder = Folder(SHEAF_FORMAT=format)
    link = SCRATCH / format
    link.symlink_to(folder.dir)
    try_spellings(folder, [*relative, f"{folder.dir}//RESTART/ice", f"{link}/RESTART/ice"])
    for outside in f"{folder.dir}-2/ice", folder.dir, "RESTART/", "./.sheaf/f":
        check(outside, model(folder, outside).status, INVALID)
for catalog in "embedded", "etcd":
    with Cluster(3, 0, catalog) as cluster:
        try_spellings(cluster, relative)
conclude()
