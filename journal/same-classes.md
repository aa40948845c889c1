# Whether a code is the same class in two maps

Five pieces of code guessed this from the imports' rules, in C++, Python, R and the page, and they disagreed.
An import now records the values that its source held, and one function in `src/describe` compares two maps by that record.
Clients show its verdict. Two products and moved thresholds now need an answer from the user.

## The problem

One file was imported with `10=1,*=2` and with `20=1,*=2`. `change` found that half of it had changed. The old check first guessed whether two sets of rules were
"for one product", and these name no value in common. Each earlier fix of that guess had traded a wrong answer for a needless refusal or the reverse
([S424](bugs/classes/s424-products-that-share-a-code.md), [B507](bugs/sources/b507-rules-that-differ-in-absent-values.md), [F603](bugs/classes/f603-two-products-and-an-absent-class.md)).
The import had seen the fact that settles it, and had thrown it away.

## The options

| Rule | Why not |
|---|---|
| Any two different sets of rules differ | It keeps B507, and refuses a map that was brought to the codes of a plain file. |
| The imports agree on every value that both sources held | It passes `10=1,*=2` of a source without 30 beside `30=1,*=2` of one without 10. Class 1 is then trees in one map and grass in the other. |
| They agree on every value that either held, also where one has no rule for it | It refuses `10=1,20=2` beside `41=1,82=2`, although one list of all four rules would have made the very same two maps. |
| **They agree on every value that either held. An import says nothing of a value that it lacked and has no rule for.** | Chosen. |

What settles a difference depends on the evidence. If both sources held the value, the cells themselves were treated differently, so equal names prove nothing:
`forest=23,24` beside `forest=23` is the usual mistake. Only `--reclass 1=1` overrules that. If one source held it, the maps may be two products, and equal names declare a shared scheme.

## The record

The reader already tallies every stored value for the question about fill, so the record needs no further pass over the cells. Up to 256 whole values are listed, and anything else is a range.
A range is widened by one step of a 32-bit float, since the rule `0.7..` covers the float 0.69999999. Without that, the thresholds 0.7 and 0.8 would seem to agree on a map that holds it.
A corrected map drops its record, because a tile may bring other values. A source that cannot tell its values leaves none. Both are then asked about more often, and never less.

## Where the description travels

The control node could have added it to each result, but a job would then read every manifest again as it ends. So the worker writes it, as `run.scheme` and `run.held`.
They are two members because the years of a product differ only in the second. `census/layers.cpp` cuts that member out as text, so a query over forty years still parses no `run`.

R used to submit a job on all the maps of a list and cancel it, only to hear admission's verdict. It now sends the results' descriptions to one route, so maps on two clusters and saved legends are compared too
([C413](bugs/in_r/c413-cluster-maps-counted-apart.md)).

## What it did to the size

We expected this code to shrink by over half, and it grew by about 300 lines. The three clients lost 170, and the guesses about products and thresholds went.
But C++ gained the record, its two formats, and the pairing of two jobs that only the page had. The checks of edits, masks and imports from 0.3.0 were counted in that estimate, and all still have a job to do.

## Where the verdicts differ

The existing tests hold the old verdicts. We changed those that the rule was meant to overturn, and ran the rest as they were. These verdicts differ:

| Inputs | 0.4.0 | Now |
|---|---|---|
| One source under `10=1,*=2` and under `30=1,40=1,*=2` | Joined, wrongly | Asked |
| Moved thresholds in a trend, such as `20..=1` and `30..=1`, where a source holds a value between them | Joined | Asked |
| Exchanged codes in a trend, with a legend that names them | Joined, wrongly | Asked |
| Two products with a `*` and no names, such as `12=12,*=99` and `42=12,*=99` | Joined | Asked |
| The mask `slope:..<15` after `0..<5=5,5..<15=15` (B605) | Read in codes, wrongly | Asked |
| Two kept jobs with `forest=23,24,25` and `forest=23`, or with unlike groups called "Other" | One row, wrongly | Two rows |
| `30..=1,*=2` and `30..100=1,*=2` of a source within 0 to 100 (B507) | Asked | Joined |
| Two products under one legend, of which one lacks the class (F603) | Asked | Joined |
| A window of a replaced map beside its new version, on the page | Asked | Joined, since the result tells the whole map's classes |

A mask's range is read in codes and in source values, and refused if the two differ. The first version also refused `dem:2..` after an import into the classes 1, 2 and 3, which the manual teaches.
So a range that ends at such numbers is still about them, unless the rules also name them as values.

One guess about products remains, and it can only keep rows apart. The page sets any two jobs side by side, so codes without names are not paired if the maps' numbers fit two different known products.
