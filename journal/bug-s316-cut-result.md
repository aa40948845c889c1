# S316: `result` does not ask again for a cut result of a grid that has no length

Found by the independent test of the store's fixes.

**How it showed.** Behind a proxy that drops `Content-Length`, the result of a job with a grid broke off once. `result` failed at once, and did not ask again. With the length it went on.

**Cause.** Results that may be large go through `ApiClient::download`, where `is_cut_json` is not used, and `file_bytes` is zero for a stream without ranges. By reading, a second try that ends earlier than the first would then be called "changed", since that test comes before the one for a cut stream.

**Test.** `test_s316_` in `tests/regressions/test_results_cut_twice.py`.
