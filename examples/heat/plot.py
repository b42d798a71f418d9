"""Draws two slices of the temperature that heat.f90 has saved last. Only those are read.

mpiexec -n 4 ./heat heat 60
python plot.py heat heat.png
"""

import sys

import matplotlib.pyplot as plt
import xarray as xr

file, picture = sys.argv[1:]
with xr.open_dataset(file, engine="sheaf") as heat:
    slices = heat.temperature.sel(z=[5, 32], method="nearest")
    panels = slices.plot(x="x", y="y", col="z", cmap="inferno", vmin=0, size=2.8, aspect=1.3)
    panels.set_titles("z = {value} cm")
    plt.suptitle(f"{heat.title}, {heat.time.dt.strftime('%F %T').item()}", y=1.04)
    plt.savefig(picture, dpi=90, bbox_inches="tight")
