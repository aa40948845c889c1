"""A slow query is logged with its timeline, and its client's trace reaches the bucket."""

import time

from regressions.ceph_buckets import ONE_NODE, CephBucket, Gateway
from regressions.servers import serving

TRACE = "4bf92f3577b34da6a3ce929d0e0e4736"


class SlowForTraces(Gateway.Handler):
    def do_GET(self):
        if "traceparent" in self.headers:
            self.server.traces.append((self.path, self.headers["traceparent"]))
            time.sleep(1.1 if ".cells" in self.path else 0)
        super().do_GET()


def test_the_log_and_the_bucket_both_name_the_trace(new_cluster, s3_server):
    gateway = Gateway(s3_server.port)
    gateway.RequestHandlerClass, gateway.traces = SlowForTraces, []
    with serving(gateway):
        cluster = new_cluster(*ONE_NODE, *CephBucket(s3_server).as_store(gateway.url), "--set", "cache_bytes=1", workers=1)
        cluster.wait(cluster.submit_synth("land", (300, 200)))
        answer = cluster.request("POST", "/v1/query", json={"raster": "land"}, headers={"traceparent": f"00-{TRACE}-00f067aa0ba902b7-01"})
    assert answer.status_code == 200
    query = answer.headers["Patchcensus-Query-Id"]
    assert {header for path, header in gateway.traces if ".cells" in path} == {f"00-{TRACE}-{query}-01"}
    [line] = [line for line in cluster.log("control-0").splitlines() if f"The slow query {query}" in line]
    assert all(words in line for words in (TRACE, "Routes: cells", "read cells on worker-0 (1 reads"))
