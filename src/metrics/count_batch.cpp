#include "metrics/count_batch.h"

#include <utility>

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "metrics/count_batch.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/chosen_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

constexpr size_t stride = 1024;  // Keeps the lists between the loops in the nearest cache.
constexpr size_t most_lanes = 16;

// The bins of the single cell, and of the 4-way patches of two and of three cells. These are half
// of all patches and often follow one another, so each increment of a count in memory would wait
// for the one before. They are therefore counted apart from the table.
constexpr std::array<uint32_t, 3> common_bins{table_side + 2, 2 * table_side + 3,
                                              3 * table_side + 4};
static_assert(common_bins.back() < least_table_rows * table_side);

// A stretch of a batch, sorted into lists.
struct Sifted {
  alignas(64) uint32_t first[stride + most_lanes];  // These three without gaps.
  uint32_t cells[stride + most_lanes];
  uint32_t half_faces[stride + most_lanes];
  uint32_t bins[stride + most_lanes];  // But for the common ones.
  uint32_t others[stride + most_lanes];
};

struct Counts {
  size_t patches = 0;
  size_t bins = 0;
  size_t others = 0;
  std::array<uint32_t, common_bins.size()> common{};
};

template <class Tag>
HWY_INLINE void sift(Tag d, const PatchBatch& batch, size_t at, uint32_t cells_limit, Sifted& lists,
                     Counts& counts) {
  const auto cells = hn::LoadU(d, batch.cells + at);
  const auto half_faces = hn::LoadU(d, batch.half_faces + at);
  const auto is_patch = hn::Ne(cells, hn::Zero(d));
  store_chosen(d, hn::LoadU(d, batch.first + at), is_patch, lists.first + counts.patches);
  store_chosen(d, cells, is_patch, lists.cells + counts.patches);
  store_chosen(d, half_faces, is_patch, lists.half_faces + counts.patches);
  counts.patches += hn::CountTrue(d, is_patch);

  const auto fits =
      hn::And(hn::Lt(cells, hn::Set(d, cells_limit)), hn::Lt(half_faces, hn::Set(d, table_side)));
  const auto is_other = hn::AndNot(fits, is_patch);
  const auto index = hn::Add(hn::Iota(d, 0), hn::Set(d, static_cast<uint32_t>(at)));
  store_chosen(d, index, is_other, lists.others + counts.others);
  counts.others += hn::CountTrue(d, is_other);

  const auto bin = hn::IfThenElseZero(fits, hn::Add(hn::ShiftLeft<table_bits>(cells), half_faces));
  auto is_rare = hn::And(fits, is_patch);
  for (size_t i = 0; i < common_bins.size(); ++i) {
    const auto is_common = hn::Eq(bin, hn::Set(d, common_bins[i]));
    counts.common[i] += hn::CountTrue(d, is_common);
    is_rare = hn::AndNot(is_common, is_rare);
  }
  store_chosen(d, bin, is_rare, lists.bins + counts.bins);
  counts.bins += hn::CountTrue(d, is_rare);
}

// A loop for each round of digest_of. As one long chain, its multiplications would wait for each
// other.
uint64_t sum_digests(const PatchBatch& whole, Sifted& lists, size_t count) {
  const PatchBatch batch{.code = whole.code, .origin = whole.origin, .first = lists.first};
  const auto code = static_cast<uint64_t>(batch.code);

  // The lists are filled up to whole vectors with zeros, whose terms are then taken off.
  for (uint32_t* list : {lists.first, lists.cells, lists.half_faces}) {
    std::fill_n(list + count, most_lanes, 0);
  }
  const size_t padded = (count + most_lanes - 1) / most_lanes * most_lanes;
  uint64_t digest = (count - padded) * digest_of(batch.origin, 0, 0, batch.code);

  alignas(64) uint64_t mixed[stride];
  for (size_t i = 0; i < padded; ++i) mixed[i] = digest_round(batch.place_at(i));
  for (size_t i = 0; i < padded; ++i) mixed[i] = digest_round(mixed[i] + lists.cells[i]);
  for (size_t i = 0; i < padded; ++i) {
    digest += digest_round(mixed[i] + (uint64_t{lists.half_faces[i]} << 17) + code);
  }
  return digest;
}

}  // namespace

uint64_t count_on_target(const PatchBatch& whole, uint32_t cells_limit, uint32_t* repeats,
                         std::vector<uint32_t>& others) {
  const hn::CappedTag<uint32_t, most_lanes> d;
  const PatchBatch batch = whole;
  uint64_t digest = 0;
  others.clear();
  Sifted lists;
  for (size_t at = 0; at < batch.size;) {
    const size_t end = std::min(batch.size, at + stride);
    Counts counts;
    for (; at + hn::Lanes(d) <= end; at += hn::Lanes(d)) {
      sift(d, batch, at, cells_limit, lists, counts);
    }
    for (; at < end; ++at) {
      sift(hn::CappedTag<uint32_t, 1>(), batch, at, cells_limit, lists, counts);
    }
    digest += sum_digests(batch, lists, counts.patches);
    for (size_t i = 0; i < common_bins.size(); ++i) repeats[common_bins[i]] += counts.common[i];
    for (size_t i = 0; i < counts.bins; ++i) ++repeats[lists.bins[i]];
    others.insert(others.end(), lists.others, lists.others + counts.others);
  }
  return digest;
}

void take_on_target(std::span<uint32_t> repeats, std::vector<RepeatedPatchSize>& patch_sizes) {
  const hn::CappedTag<uint32_t, most_lanes> d;
  for (uint32_t cells = 1; cells < repeats.size() / table_side; ++cells) {
    uint32_t* const row = &repeats[size_t{cells} * table_side];
    uint32_t used[table_side + most_lanes];
    size_t count = 0;
    // No patch has more than four faces a cell.
    for (uint32_t at = 0; at < std::min(2 * cells + 1, table_side); at += hn::Lanes(d)) {
      const auto is_used = hn::Ne(hn::LoadU(d, row + at), hn::Zero(d));
      store_chosen(d, hn::Add(hn::Iota(d, 0), hn::Set(d, at)), is_used, used + count);
      count += hn::CountTrue(d, is_used);
    }
    patch_sizes.resize(patch_sizes.size() + count);
    RepeatedPatchSize* const added = patch_sizes.data() + patch_sizes.size() - count;
    for (size_t i = 0; i < count; ++i) {
      added[i] = {cells, 2 * uint64_t{used[i]}, std::exchange(row[used[i]], 0)};
    }
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(count_on_target);  // NOLINT(readability-identifier-naming)
HWY_EXPORT(take_on_target);   // NOLINT(readability-identifier-naming)

uint64_t count_batch(const PatchBatch& batch, uint32_t cells_limit, uint32_t* repeats,
                     std::vector<uint32_t>& others) {
  return HWY_DYNAMIC_DISPATCH(count_on_target)(batch, cells_limit, repeats, others);
}

void take_repeats(std::span<uint32_t> repeats, std::vector<RepeatedPatchSize>& patch_sizes) {
  HWY_DYNAMIC_DISPATCH(take_on_target)(repeats, patch_sizes);
}

}  // namespace patchcensus
#endif
