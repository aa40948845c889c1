# K21: nested XML from an S3 server crashed the program

Found by an outside reviewer of 0.2.0.

**How it showed.** An error whose body was 200,000 times `<a b="></">` ended it with SIGSEGV.

**Cause.** The parser recurses, and our count of the depth took text in an attribute for a closing tag. Comments, CDATA and instructions could hide one too.

**Fix.** The count passes over those three as the parser does, and refuses any tag whose end is in doubt.

**Tests.** `S3Xml.NoMarkupHidesHowDeepItIs`, and `test_k21_` in `tests/regressions`.

**Cost.** A document with a DOCTYPE, or with `>` in an attribute, is not read. S3 sends neither.

**Second reader.** Ten more kinds of markup, each 100,000 deep in an error from S3, gave an orderly refusal.
