"""Clients whose requests are timed to meet a change that went through another node."""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

from checker.hostile import Hostile
from checker.load import Load
from checker.owners import SERIALS, MapOwner
from checker.truth import SMALL


class LongLegendOwner(MapOwner):
    """A job with a legend of several KiB is too long for the ledger, and so its request goes into the store."""

    def _act(self):
        if self.now and self.random.random() < 0.7:
            self.put_legend()
        else:
            super()._act()

    def put_legend(self):
        legend = f"legend {next(SERIALS)}"
        unused = {str(code): f"Class {code} of {legend}, which the map does not have" for code in range(100, 170)}
        self.begin({**self.now, "legend": legend}, self.trash)
        self.change("13", "PUT", f"/v1/maps/{self.name}/legend?if_revision={self.revision}", {"legend": {"10": legend, **unused}})
        if job := self.client.wait(self.client.submit({"raster": self.name, "connectivity": 8})):
            self.client.download(job)


class RacingLoad(Load):
    """The usual clients, and beside them those of this file and the hostile user."""

    def _more_habits(self):
        return [(Hostile(self).step, 0.1), (LongLegendOwner(self).step, 0.3), (self._bound(self._outlast_a_token, "admin"), 0.5)]

    def _outlast_a_token(self, admin):
        """A request's last byte is held back until its token has been revoked."""
        name = f"lingerer-{next(SERIALS)}"
        made = self._new_token(admin, name)
        self.tokens[name] = made["secret"]
        upload = self.user(name).insist("POST", "/v1/uploads")["answer"]["id"]
        requests = [("PUT", f"/v1/regions/{name}", self.trial.truth.polygons["p0"]), ("POST", "/v1/jobs", {"raster": SMALL[0]}),
                    ("PUT", f"/v1/uploads/{upload}/map.tif/0", "cells"),
                    ("POST", "/v1/maps", {"name": name, "synth": {"size": [64, 64]}})]
        held = []
        for method, path, document in requests:
            body = json.dumps(document).encode()
            link = http.client.HTTPSConnection(urlsplit(admin.random.choice(self.rig.servers)).netloc, timeout=5, context=self.rig.tls)
            with contextlib.suppress(OSError):
                link.request(method, path, body[:-1], {"Authorization": f"Bearer {made['secret']}", "Content-Length": len(body)})
                held.append((f"{method} {path}", link, body[-1:]))
        time.sleep(0.3)
        serial, state = next(SERIALS), {"now": None, "trash": None}
        admin.write("change", serial=serial, kind="token", name=name, user=None, state=state)
        admin.insist("DELETE", f"/v1/tokens/{made['answer']['id']}")
        admin.write("changed", serial=serial, state=state)
        for request, link, last_byte in held:
            with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
                link.send(last_byte)
                status = link.getresponse().status
                admin.write("held", request=request, status=status)
                if status < 300:
                    admin.write("surprise", promise="15", what=f"{request} ended after its token was revoked, and got {status}")
