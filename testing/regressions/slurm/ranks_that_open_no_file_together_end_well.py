#!/usr/bin/python3
"""Row 251. Under srun, with default settings, ranks open their file in turn and all exit with 0. The restart must read their save, and
nothing of their meeting may be left. If one rank lacks the layer the job must still end, must say that it has not ended well, and the
restart must be refused."""
from rig import HERE, attempt, compiled, debians_mpis, store
from kit import require, verdict

wrong = []
for mpi in debians_mpis():
    saver = compiled(HERE.parent / "stored/saver.c", cc="mpicc.openmpi" if "Open" in mpi.name else "mpicc.mpich")
    for route in "stored", "ordinary":
        folder = store()
        path = "sheaf:rst" if route == "stored" else folder.dir / "rst"
        env = folder.env if route == "stored" else {"SHEAF_PATHS": folder.dir}

        def job(steps, without_layer="none", mpi=mpi, saver=saver, route=route, folder=folder, path=path, env=env):
            script = f'[ $SLURM_PROCID = {without_layer} ] || export LD_PRELOAD={mpi.layer}; exec "$@"'
            done = attempt("env", "-C", folder.dir, "srun", "--quiet", f"--mpi={mpi.plugin}", "-N2", "-n2", "env",
                           *(f"{name}={value}" for name, value in env.items()), "sh", "-c", script, "sh", saver, path, *steps.split())
            require(done.returncode == 0, f"{mpi.name}, {route}: {steps} has failed: {done.stderr[-300:]}")
            return done

        job("whole:1")
        job("rank:2:0 rank:2:1")
        if (found := job("show").stdout.strip()) != "222222":
            wrong.append(f"{mpi.name}, {route}: after a good end the restart reads {found}")
        if route == "ordinary":
            said = job("rank:3:0", without_layer=1).stderr
            if "lack the layer" not in said or (found := job("show").stdout.strip()) != "refused":
                wrong.append(f"{mpi.name}: beside a rank without the layer the restart reads {found}, and the job has said {said[-200:]}")
        wrong += [f"{mpi.name}, {route}: {left.name} is left" for left in folder.dir.glob(".sheaf-ending-*")]
verdict(not wrong, "; ".join(wrong) or "just the jobs whose ranks have all given their word have ended well")
