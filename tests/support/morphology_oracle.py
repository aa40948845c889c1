"""The classes of `morphology` by SciPy's distance transform, labelling and hole filling."""

import numpy as np
from scipy import ndimage

BACKGROUND, MARGIN, EDGE, PERFORATION, ISLET, CORE, OPENING, MISSING = 0, 1, 3, 5, 9, 17, 100, 129


def morphology_map(is_forest, has_data, width=1, connectivity=8):
    """The map, and the numbers of cores and of islets."""
    def near(marks):
        return ndimage.distance_transform_edt(~marks) <= width + 0.98 if marks.any() else marks

    forest, data = np.pad(is_forest, 1), np.pad(has_data, 1)
    rule, other_rule = (ndimage.generate_binary_structure(2, rank)
                        for rank in ((2, 1) if connectivity == 8 else (1, 2)))
    core = forest & ~near(data & ~forest)
    classes = np.select([core, forest & near(core), forest, data], [CORE, EDGE, MARGIN, BACKGROUND], MISSING)

    gaps = ndimage.label(~core, other_rule)[0]
    for number, box in list(enumerate(ndimage.find_objects(gaps), 1))[1:]:  # The first is the outside.
        hole, part = gaps[box] == number, classes[box]
        inside = ndimage.binary_fill_holes(np.pad(hole, 1), rule)[1:-1, 1:-1] & ~hole
        part[hole & (part == EDGE) & ~near(inside)] = PERFORATION
        part[hole & (part == BACKGROUND)] = OPENING

    patches = ndimage.label(forest, rule)[0]
    is_islet = forest & ~np.isin(patches, patches[core])
    classes[is_islet] = ISLET
    return classes[1:-1, 1:-1], ndimage.label(core, rule)[1], len(np.unique(patches[is_islet]))
