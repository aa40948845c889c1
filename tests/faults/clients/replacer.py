"""A client that changes a name with keys and revisions, and whose old requests come again late."""

SIZE = [120, 90]


class Replacer:
    def __init__(self, name):
        self._name = name
        self._deletes = []

    def replace(self, curator):
        path, random = f"/v1/maps/{self._name}", curator.random
        if revision := curator.insist("GET", path)["answer"].get("revision"):
            delete, key = f"{path}?if_revision={revision}", f"{self._name}-{revision}"
            curator.insist("DELETE", delete, key=key)
            # The revision must be enough without the key.
            self._deletes += [(delete, key), (delete, None)]
        source = {"synth": {"preset": "typical", "size": SIZE, "seed": random.randrange(4)}}
        curator.import_map(self._name, source)
        for delete, key in random.sample(self._deletes, min(2, len(self._deletes))):
            curator.call("DELETE", delete, key=key)
        if job := curator.submit({"raster": self._name}):
            curator.follow(job)
