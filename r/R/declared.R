# Written by `./dev generate`. To change an option, edit its declaration in src/.

# R cannot tell a number from a vector of one, but JSON can.
list_options <- c(
  "window", "bbox", "radii", "grid_origin", "metrics", "patch_metrics", "patch_classes", "forest"
)

shape_options <- c(
  "edits", "barriers", "at"
)

output_options <- c(
  "region_table", "patches", "polygons", "links", "labels", "fates", "density", "focal",
  "morphology"
)

# The metrics that are 0 for a class without cells. Any other is then undefined.
amount_metrics <- c(
    "ca", "pland", "np", "pd", "lpi", "mesh", "mesh_cbc", "eca", "te", "ed", "cwed", "tca",
    "cpland", "ndca", "dcad"
)
