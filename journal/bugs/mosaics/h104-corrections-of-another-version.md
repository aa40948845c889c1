# H104: `import --from` burnt tiles into a version that they were not checked against

Found by the independent test under load and faults.

**How it showed.** The old map was replaced by a regrouped one during the upload. The new map then had codes of both.

**Cause.** The client checked one version, and sent only the name.

**Fix.** It sends `from_version` too. Admission answers 409 unless that is the version which it binds, in the transaction that enters the job.

**Tests.** `test_h104_` in `tests/regressions`.

**Cost.** One more member in the request. The new `import --from` needs a cluster of this release.
