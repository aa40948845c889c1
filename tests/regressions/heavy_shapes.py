"""Shapes for synthetic maps, whose middle is at 0, 0 and whose cells have 10 m."""

import base64

import numpy as np


def collection(*geometries):
    return {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}},
            "features": [{"type": "Feature", "properties": {"name": str(i), "class": 1}, "geometry": each}
                         for i, each in enumerate(geometries)]}


def store_roads(cluster, vertices, half_side_m):
    """Short lines of ten vertices, along three roads from west to east, as the set `roads`."""
    dice = np.random.default_rng(1)
    lines = np.zeros(vertices // 10, [("order", "u1"), ("type", "<u4"), ("count", "<u4"), ("xy", "<f8", (10, 2))])
    lines["order"], lines["type"], lines["count"] = 1, 2, 10
    starts = np.stack([dice.uniform(-1, 1, len(lines)), dice.choice([-0.6, 0.1, 0.7], len(lines))], axis=1)
    lines["xy"] = half_side_m * starts[:, None] + dice.normal(0, 1, lines["xy"].shape)
    wkb = b"\1\5\0\0\0" + len(lines).to_bytes(4, "little") + lines.tobytes()
    roads = collection({"type": "WKB", "base64": base64.b64encode(wkb).decode()})
    assert cluster.request("PUT", "/v1/regions/roads", json=roads).status_code == 200


def add_maps(cluster, sizes):
    """They are named y00, y01 and so on."""
    names = [f"y{i:02}" for i in range(len(sizes))]
    for job in [cluster.submit_synth(name, size, seed=i) for i, (name, size) in enumerate(zip(names, sizes, strict=True))]:
        assert cluster.wait(job)["state"] == "done"
    return names
