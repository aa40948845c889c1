# The release of 0.4.0

Both commands of the README passed on a minimal Debian 12, at the second try.

## A clean Debian

dda4a1bf was cloned into a root that debootstrap made, with a warm compiler cache and no real maps beside it. `./dev demo` passed. `./dev test` passed 18 of 20 stages, on 32 cores with a load of about 70.

| Test | Why it failed |
|---|---|
| `test_this_release_is_kept` | 0.4.0 had no sample in `tests/data`. It now has. |
| W113, on the page | Its last line needed a later Node.js than Debian's. That is mended. |
| Two of Slurm's | `nsenter` leaves a chroot, so they listed the outer machine's `/mnt`. |
| `test_s11_a_tiny_geotiff_` | An import of 2.56 billion cells on one crowded core took over 90 s. That was [T602](bugs/reading/t602-small-reads-of-wide-strips.md). |

The second try used `pivot_root`, and no real maps either. `./dev demo` passed on ed9fc3b1. `./dev test` then lacked git, which it now installs, and passed all 20 stages on 7f85ee80. It skipped the tests that need the real maps, and Helm's.

## Failures of the whole suite

CI failed once on 94b69b80, for [T601](bugs/backups/t601-a-folder-left-by-an-interrupt.md). Of the later runs, one failed because the changelog lacked a blank line before a heading, which broke the manual's site.

## Fixes that were not shipped at first

They were ready too late for the whole suite and for a tester.

They were those of [S425](bugs/ledger/s425-exchanged-disks-and-a-node-behind.md), [R501](bugs/nodes/r501-renewed-workers-file.md), [R502](bugs/upgrades/r502-nodes-of-7bab56d9-unseen.md) and a part of [R404](bugs/upgrades/r404-pending-jobs-that-still-run.md). All have been shipped since.

## The independent tests

They cover [the promises](checks/promise-check-14.md), [the upgrade](testing-the-upgrade-to-0.4.0.md) and [plain use](testing-plain-use.md), all on d24cecde.

The independent test of the fixes found seven bugs. Two ended when we undid the fixes of S424 and of Python's C414. Of the others, only B507 is still open.

| Id | How it shows | Cause |
|---|---|---|
| B502 | A trend joins WorldCover's `10..20=1,30..100=2` and `10..30=1,40..100=2`. | `is_on_a_scale` takes an end at 100 for a percentage. |
| B503 | `calculate_lsm()` with a metric of patches loses the check of a trend's codes. | `rbind` in `r/R/lsm.R` keeps only the first table's attributes. |
| B504 | R joins a cluster's maps with `30=10` and without rules. | `unlike_classes_in` sends no `classes`. By reading, nor does the page. |
| B506 | `--region-layer` refuses a GeoPackage's table that has a title. | I502's `table_of` reads `IDENTIFIER`. |
| B507 | `change` refuses `30..=1,*=2` beside `30..100=1,*=2`. | S421's `values_to_try` tries values that the source lacks. |
