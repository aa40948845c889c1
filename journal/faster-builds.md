# Faster builds

A release build took 83 core-minutes, and half of that was parsing the same libraries' headers 750 times.
Up to seven files are now compiled as one, in groups that a script chooses so that no name can change its meaning. mold links the program.
No source file had to change.

## Where the time went

Seconds for one file, with 24 compilers at once:

| File | As built, `-O3` | Only parsing | `-O2` | `-O1` | `-O0` | Without `-g1` |
|---|--:|--:|--:|--:|--:|--:|
| `control/tokens.cpp` | 9.3 | 5.5 | 8.9 | 7.3 | 6.5 | 8.4 |
| `cli/maps_command.cpp` | 14.0 | 5.6 | 13.1 | 10.3 | 9.5 | 14.3 |
| `analyses/change/fates.cpp` | 9.7 | 5.3 | 9.1 | 8.0 | 7.8 | 9.1 |
| `raster/vrt/vrt_band.cpp` | 4.6 | 2.4 | 4.1 | 3.4 | 3.3 | 4.4 |

So optimising is a quarter of the time. The rest is parsing, and generating the same templates of JSON, fmt and the standard library in every file.
The link took 7 s more, after every edit.

## The options

| Option | Gain | Verdict |
|---|---|---|
| `-O1` outside the kernels | A quarter at most | It would slow the control nodes. |
| Precompiled headers | The libraries' share of parsing, by estimate 30 core-minutes | Not built. They save no templates, and ccache needs loose settings for them. |
| CMake's `UNITY_BUILD` | 2.5 times, on two folders | Private names clash, so files need renaming whenever the groups shift. Its absolute paths keep checkouts from sharing a cache. |
| **Groups that a script chooses** | Below | Chosen |

The clash that matters does not fail to compile. If one file has a private `f(double)` and another a private `f(int)`, a call in the second can find the first.
`tools/group_sources.py` therefore keeps two files apart if either uses a name that the other declares for itself. It finds names by their layout, and errs towards keeping files apart.

The first version looked only at private names. Two files then failed, because a neighbour's header declared a `write` that hid the system's.
That could as well have been silent, so the names in a neighbour's headers now count too.

Files with macros or their own flags stand alone, as do all of `label` and `merge`. The build for ThreadSanitizer compiles every file alone, which finds a missing `#include`.

## What it gained

The program's 757 steps became 253, and their times added up to 33 core-minutes in place of 83. That was one run each, and ccache had some of the files that stand alone.
Choosing the groups takes about 2 s in each configuration. The largest group takes 39 s, where the largest file took 31 s.

## What it did not mend

With eight checkouts on 32 cores, compiling was still what everyone waited for. Any change to `map_info.h`, `source.h` or `store.h` compiles nearly everything again,
and so does each rebase over such a change. A limit on the load average made that far worse: tests that were pinned to a few cores raised the load,
and ninja then ran one job on a machine that was half idle.
