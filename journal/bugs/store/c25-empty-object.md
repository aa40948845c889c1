# C25: a pack that was cut to nothing in a bucket was taken for an outage

Found by an outside reviewer of 0.2.0.

**How it showed.** A job that needed only that pack's border waited until its deadline, and then blamed the endpoint.

**Cause.** S3 answers a range of an empty object with 416, and any unknown status counted as `unavailable`.

**Fix.** `InvalidRange` gives no bytes, as a folder does. The reader then finds the object cut short.

**Tests.** `test_c25_an_empty_object_in_a_bucket_is_named_as_damaged`, and the stores' contract, which runs against Ceph too. The fix cost nothing.

**Second reader.** Emptied packs, tables and regions were each named as damaged, and none was taken for an outage.
