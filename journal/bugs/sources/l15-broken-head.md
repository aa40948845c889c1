# L15: an answer that broke off inside its head passed for a whole, empty one

Found by a tester of the clients.

**How it showed.** Behind a proxy that closed after the status line, Python gave a short table, and R replaced a good map by an empty file.

**Cause.** Both curl and Python's library take the end of the stream for the end of the head.

**Fix.** The program and R insist on the empty line that ends a head. Python cannot see that, so it rejects an empty answer that does not say its length. All then ask again.

**What failed.** The tester tried the first fix again. Python still took a file's size from a head that broke off within that number, and saved a short GeoTIFF. It now believes the size only once the body has come.

**Tests.** `tests/regressions/clients/test_broken_answers.py`.

**Cost.** None.

**Second reader.** Broke the first answer for an output at 38 places in and just after its head, in Python and on the command line. Each file came whole.
