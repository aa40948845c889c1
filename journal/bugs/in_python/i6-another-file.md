# I6: Python counted another file than the rasterio dataset

Found by an outside reviewer of 0.2.0.

**How it showed.** After `os.chdir`, or a new file of the same name, `run(dataset)` reported the other file's classes.

**Cause.** The name was passed on if any dataset of the process held that GeoTIFF open. VRT, netCDF and Zarr were not checked.

**Fix.** `dataset_files.py` opens the name again, and compares the description and then every cell. Only above 2²⁷ cells does it take a
cheaper proof: no other TIFF is open in the process, or a VRT has the same text and absolute paths. A dataset that differs is read into
memory. For netCDF and Zarr it is refused, since their coordinates are in the file. A URL has only its description compared.

**Tests.** `test_two_open_datasets_of_one_name_stay_apart`, and the case of I6.

**Cost.** Where the cheap proof fails, as for `change` of two open datasets, each is read twice in Python first. A path costs nothing more.
A closed VRT or netCDF dataset is now refused, as a closed GeoTIFF was.

**Second reader.** Plain, nested and warped VRTs whose sources were renamed, deleted or left behind held, but for a warped one of over 2²⁷ cells (Q5).
