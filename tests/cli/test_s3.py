"""Maps in a bucket of a real S3 server. It is one test, because the server is slow to start."""

import os
import socket
from pathlib import Path

import numpy as np
from osgeo import gdal
from sample_maps import land, save


def test_maps_in_a_bucket_are_read_exactly_or_not_at_all(cli, s3_server):
    access = s3_server.gdal_settings()
    env = os.environ | access
    bucket = f"/vsis3/{s3_server.bucket}/cli"

    def upload(name, content):
        for key, value in access.items():
            gdal.SetPathSpecificOption(bucket, key, value)
        file = gdal.VSIFOpenL(f"{bucket}/{name}", "wb")
        gdal.VSIFWriteL(content, 1, len(content), file)
        assert gdal.VSIFCloseL(file) == 0

    cells = np.tile(land(300, 300), (7, 7))
    west, east = save("west.tif", cells, 20), save("east.tif", cells, 20, at=(4e6 + 63_000, 3e6))
    masked = gdal.Open(west, gdal.GA_Update)
    gdal.SetThreadLocalConfigOption("GDAL_TIFF_INTERNAL_MASK", "NO")  # The default before GDAL 3.9.
    masked.CreateMaskBand(gdal.GMF_PER_DATASET)
    gdal.SetThreadLocalConfigOption("GDAL_TIFF_INTERNAL_MASK", None)
    masked.GetRasterBand(1).GetMaskBand().WriteArray(255 * (cells != 7))
    del masked
    gdal.BuildVRT("mosaic.vrt", [west, east]).FlushCache()
    for name in west, "west.tif.msk", "mosaic.vrt":
        upload(name, Path(name).read_bytes())
    upload("cut.tif", Path(east).read_bytes()[:-5000])

    assert cli.census(f"{bucket}/west.tif", env=env) == cli.census(west)
    assert cli.census(f"s3://{s3_server.bucket}/cli/west.tif", env=env) == cli.census(west)
    assert "east.tif" in cli.refusal("run", f"{bucket}/mosaic.vrt", env=env)
    upload(east, Path(east).read_bytes())
    cli("import", f"{bucket}/mosaic.vrt", "--to", "imported", env=env)
    assert cli.census("imported") == cli.census("mosaic.vrt")

    assert "truncated" in cli.refusal("run", f"{bucket}/cut.tif", env=env)
    assert "address" in cli.refusal("run", f"{bucket}/nowhere.tif", env=env)
    wrong_key = env | {"AWS_SECRET_ACCESS_KEY": "wrong"}
    assert "credentials" in cli.refusal("run", f"{bucket}/west.tif", env=wrong_key)
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        down = env | {"AWS_S3_ENDPOINT": f"127.0.0.1:{deaf.getsockname()[1]}"}
        assert "server" in cli.refusal("run", f"{bucket}/west.tif", env=down)
