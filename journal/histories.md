# Histories

**Problem:** a place in nine years took 23 reads in three round trips, and one question in five met one of the bucket's slow reads ([a cold place in three round trips](few-round-trips.md)).
**Choice:** a series stores its years side by side, as changes, under a directory that is small enough for every worker to keep.
**Result:** a new place in any years is one round trip and one task, with one read for each pack that it touches.
