# Finding keys, and other demands of a cloud's buckets

0.3.0 took only lasting keys, in the nodes' files. MinIO's temporary keys got `403 InvalidTokenId`, since no session token was sent.
Imports reached every bucket through the store's endpoint and keys. No real cloud was tried, before or after.

## Whose code finds the keys

None but the last of these was built.

| Option | Verdict |
|---|---|
| AWS's SDK for C++, or `aws-c-auth` | Debian 12 packages neither. They would bring a second HTTP and TLS stack into the wheel. |
| GDAL's search | A node never loads GDAL, and its sandboxes must hold no secret. |
| Only `credential_process`, with AWS's command line behind it | Every image would need that program. It remains the way to single sign-on. |
| **Our own,** on the HTTP client and the signature that we had | About 550 lines. |

## Decisions

- **Looking for keys is written into the file** as `find_keys`, and does not follow from absent keys. A file of 0.3.0 without keys means an open server. Signing with whatever lies in `~/.aws` would break it.
- **No endpoint is assumed.** AWS's tools go to Amazon by default, so a forgotten option sends Ceph's access key there. For the same reason, an instance's role is asked for only if the endpoint is Amazon's.
- **The first place that is set up decides.** Falling through from a broken web identity to the machine's role would silently change a pod's rights.
- **A source is anonymous by default.** It never inherits the store's keys, which are for another server.
- **Renewal begins halfway, on a thread of its own.** AWS's tools renew some minutes before the end. Halfway, keys of an hour outlast half an hour without STS.
  If the caller renewed, one query of each worker would wait for a slow process.
- **Refused keys are an error, not a 403.** For a side file, a 403 may mean that it is absent. A key that expired between a map and its `.aux.xml` could then have lost the no-data value.
- **The region and `Content-MD5` are learnt from a refusal,** at one request for each process and bucket. Hashing every body a second time would tax all imports for the few buckets with object lock.

## Measured

Each on one busy machine, and each change by itself.

| What | Before | After |
|---|---|---|
| Three control nodes and two workers on Ceph for 75 s, with keys that really expire after 12 s | Could not start | 87 imports and jobs, all right; 98 keys; no refusal in any log |
| Processor time of `init` with four TLS connections and the system's authorities, three times in turns | 104 to 106 ms | 50 to 56 ms, by leaving out libcurl's folder of authorities |
| `init` with a name lookup of 1.5 s | `Resolving timed out` | Works, in 3.0 s |

MinIO was tried by hand, with a signed web identity for the store, an assumed role for a source, and a region that the store was not told.

## What went wrong

- **A longer connect limit on each retry** was the plan. It would also slow the notice of a broken network, which is what the short limit is for.
  So the second attempt is long only if the first ran out over the name or over TLS, and not while the host was silent.
- **A folder behind a redirect still took 25 s to fail,** on a worker of one core, once the redirect counted as final. All 32 tasks of the survey listed it, several times each. Now their lead lists it first.
- **`init` wrote a stray object if the endpoint named the bucket.** The listing came back as `NoSuchKey`, which passed for "nobody owns this store".
  Judging by the endpoint's text would refuse a bucket `maps` at `maps.example.org`, so that answer decides.
- **A process that hung at a node's first search blamed the mount.** A call to the store is given up after 15 s of silence, but the process has a minute.
  Cutting the wait short would have failed `init` with a process that takes 20 s. So the wait now shows life, and the search's own error comes after 60 s.
  Later callers get that error within 3 s. In a trial on MinIO, the node went to work by itself once the process gave keys again.
