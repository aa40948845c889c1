# Untrusted text

In 0.1 a region named `=HYPERLINK(A1)` reached CSV files as a formula, and a class name could drive another user's terminal.
We now escape text where it leaves the program, and keep the true names everywhere else.
Schemathesis also checks the API against its description, and found three small disagreements.

## The choice

We could have refused such names, or changed them on the way in. But `-12` and `+A` are honest names for plots, and a
changed name no longer joins back onto its polygons. Maps that were imported by 0.1 would also have kept their class names.
So the commit "base, cli, python, web: names are harmless in a spreadsheet and on a terminal" escapes on the way out:

- `printable` writes a control character as `\u001b`. JSON has the same escape, so the function can be applied to everything
  that a command prints without changing what a JSON document means. New commands are safe without doing anything.
- `csv_field` puts an apostrophe before a formula, unless the whole field is a number. It does so after a semicolon too,
  because spreadsheets split lines there in countries that write a decimal comma.
- The apostrophe can be removed again without doubt, because `'=1` is written as `''=1`. Python's `patches()` and the writer
  of points read the CSV table, and need the true names.

The rule exists three times: in C++, in Python and in the page. Tests compare the other two with the program's output.
We have not opened the files in a real spreadsheet. The old tests used names with commas and quotes, but none that was hostile.

## Schemathesis

The first run sent 827 requests, and found that:

- `limit=501` was accepted though the description said 500 at most. The description now says that it is clamped.
- A picture whose place was no number could get a 410 for its map's version. It now gets a 404 first.
- An upload's file may be empty, though the description required a body.

After those changes, 6,515 random requests in 100 s found nothing more. No worker ran meanwhile, so the accepted jobs were never run.
A 400 for a request that fits the schema counts as correct, because a schema cannot say that a window must lie on its map.
