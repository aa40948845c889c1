# The release of 0.4.0

Both commands of the README ran on a minimal Debian 12, and five tests failed there. Four fixes were built but not shipped.

## A clean Debian

dda4a1bf was cloned into a root that debootstrap made, with a warm compiler cache and no real maps beside it. `./dev demo` passed. `./dev test` passed 18 of 20 stages, on 32 cores with a load of about 70.

| Test | Why it failed |
|---|---|
| `test_this_release_is_kept` | 0.4.0 had no sample in `tests/data`. It now has. |
| W113, on the page | Its last line needed a later Node.js than Debian's. That is mended. |
| Two of Slurm's | `nsenter` leaves a chroot, so they listed the outer machine's `/mnt`. |
| `test_s11_a_tiny_geotiff_` | An import of 2.56 billion cells on one crowded core took over 90 s. It is unchanged. |

## Fixes that were not shipped

They were ready too late for the whole suite and for a tester.

- [Three for the nodes](rivals/unshipped-fixes-of-nodes.patch): S425; a renewal that drops the edits of `worker.json`; and a new node that does not name running ones of 7bab56d9.
- [One for a part of R404](rivals/unshipped-fix-of-r404.patch), with a test of tiles that any legend settles.

## The independent tests

They cover [the promises](promise-check-14.md), [the upgrade](testing-the-upgrade-to-0.4.0.md) and [plain use](testing-plain-use.md), all on d24cecde.
