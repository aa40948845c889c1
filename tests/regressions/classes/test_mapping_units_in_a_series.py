"""The class that replaces small patches must be one class in all years."""

from ..described_maps import LAND, ask, tif


def test_n306_small_patches_do_not_become_another_class_in_each_year():
    years = (tif("2000.tif", LAND, 255, names={1: "Forest", 2: "Crop", 3: "Water"}),
             tif("2020.tif", LAND, 255, names={1: "Crop", 2: "Forest", 3: "Water"}))
    assert ask("run", *years, "--mmu", "30cells")
    assert ask("run", *years, "--reclass", "3=2") is None

    assert ask("run", *years, "--mmu", "30cells", "--mmu-fill", "2") is None
