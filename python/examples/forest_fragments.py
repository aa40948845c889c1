# %% [markdown]
# # How fragmented is the forest?
#
# Each `# %%` starts a cell, so VS Code, Spyder and JupyterLab (with Jupytext) open this as a
# notebook. It also runs as a script. The map is synthetic, and its class 10 is forest.

# %%
import os
import subprocess

import matplotlib.pyplot as plt

import patchcensus

FOREST, SHRUBS, WATER = 10, 20, 80
synth = "patchcensus synth land.tif --size 3000x2000 --preset typical --overwrite"
subprocess.run(synth.split(), check=True)

# %% [markdown]
# One call measures every class.

# %%
census = patchcensus.run("land.tif")
print(census.classes[["name", "pland", "np", "area_mn", "ed", "lpi"]])

# %% [markdown]
# How much of that is a matter of definitions? Count shrubs as forest, or stop corners from joining.

# %%
for title, options in {
    "as mapped": {},
    "with shrubs": {"reclass": {SHRUBS: FOREST, WATER: None}},
    "4-way": {"connectivity": 4},
}.items():
    forest = patchcensus.run("land.tif", **options).classes.loc[FOREST]
    print(f"{title:12} {forest['np']:8,} patches, effective mesh {forest['mesh']:8,.0f} ha")

# %% [markdown]
# Most patches are tiny, but most of the forest is not in them.

# %%
areas = patchcensus.run("land.tif", patches=True, patch_classes=[FOREST]).patches()["area_ha"]
areas = areas.sort_values(ignore_index=True)
plt.semilogx(areas, (areas.index + 1) / len(areas), label="of the patches")
plt.semilogx(areas, areas.cumsum() / areas.sum(), label="of the forest")
plt.gca().set(xlabel="patch area (ha)", ylabel="share up to that size")
plt.legend()
plt.savefig("patch_sizes.png")

# %% [markdown]
# A cluster takes the same arguments and gives the same answer, to the last bit. This cell needs
# PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN, which `patchcensus cluster up` prints.

# %%
if "PATCHCENSUS_SERVER" in os.environ:
    cluster = patchcensus.Client()
    cluster.import_map("land.tif", "forest-example", overwrite=True)
    assert cluster.run("forest-example").digest == census.digest
