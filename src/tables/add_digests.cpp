#include "tables/add_digests.h"

#include "metrics/totals.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tables/add_digests.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::tables::HWY_NAMESPACE {

void add_digests_on_target(std::span<const uint64_t> mixed, const DigestCodes& codes,
                           std::array<uint64_t, digests_kept>& digests) {
  std::array<uint64_t, digests_kept> wide_codes{};
  std::array<uint64_t, digests_kept> sums = digests;
  std::ranges::copy(codes, wide_codes.begin());
  for (const uint64_t patch : mixed) {
    for (size_t i = 0; i < digests_kept; ++i) sums[i] += digest_round(patch + wide_codes[i]);
  }
  digests = sums;
}

}  // namespace patchcensus::tables::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus::tables {

HWY_EXPORT(add_digests_on_target);  // NOLINT(readability-identifier-naming)

void add_digests(std::span<const uint64_t> mixed, const DigestCodes& codes,
                 std::array<uint64_t, digests_kept>& digests) {
  HWY_DYNAMIC_DISPATCH(add_digests_on_target)(mixed, codes, digests);
}

}  // namespace patchcensus::tables
#endif
