# S316: `result` does not ask again for a cut result of a grid that has no length

Found by the independent test of the store's fixes.

**How it showed.** Behind a proxy that drops `Content-Length`, the result of a job with a grid broke off once. `result` failed at once, and did not ask again. With the length it went on.

**Cause.** Results that may be large go through `ApiClient::download`, where `is_cut_json` is not used, and `file_bytes` is zero for a stream without ranges. By reading, a second try that ends earlier than the first would then be called "changed", since that test comes before the one for a cut stream.

**Fix.** After an answer without a length, `download` asks its caller whether all has come: a result must be whole JSON, and an output must have its `File-Bytes`. Otherwise it asks again.
A try that ends early counts as a changed file only if the answer had a length.

**Cost.** A result without a length is parsed once more, which was not timed. Behind such a proxy, a file that really became a prefix of itself is asked for until the client gives up.

**Test.** `test_s316_` in `tests/regressions/outputs/test_results_cut_twice.py`.
