#include "metrics/tally.h"

#include <algorithm>
#include <utility>

#include "base/room.h"
#include "metrics/count_batch.h"
#include "metrics/measure.h"

namespace patchcensus {
namespace {

// Clearing and reading a row of the table costs about as much as measuring a few patches.
constexpr uint64_t patches_worth_a_row = 24;

constexpr size_t patch_sizes_at_a_time = 192;

// A size that largest_patches_kept patches of the batch reach, or else zero.
uint32_t size_of_large_patches(const PatchBatch& batch) {
  std::array<uint32_t, 16> most{};
  static_assert(largest_patches_kept <= most.size());
  for (size_t at = 0; at + most.size() <= batch.size; at += most.size()) {
    for (size_t i = 0; i < most.size(); ++i) most[i] = std::max(most[i], batch.cells[at + i]);
  }
  auto* const bar = most.end() - largest_patches_kept;
  std::ranges::nth_element(most, bar);
  return *bar;
}

size_t slot_of(std::pair<Code, Code> codes) {
  const auto key =
      static_cast<uint32_t>(codes.first) * 131'101U + static_cast<uint32_t>(codes.second);
  return key * 0x9e3779b1U >> 22;
}

// It looks up each class once, as a tile has thousands of cores.
void add_cores(const Findings& findings, bool keeps_counts, Totals& totals) {
  const auto has_cores = [](const Patch& patch) { return patch.cores != 0; };
  if (findings.closed_cores.empty() && std::ranges::none_of(findings.closed, has_cores)) return;
  std::array<std::pair<Code, CoreTotals*>, 128> known{};
  const auto of_class = [&](Code code) {
    auto& slot = known[static_cast<size_t>(code) % known.size()];
    if (slot.first != code || slot.second == nullptr) slot = {code, &totals.cores[code]};
    return slot.second;
  };
  for (const Patch& patch : findings.closed) {
    if (has_cores(patch)) of_class(patch.code)->add_patch(patch, keeps_counts);
  }
  for (const Patch& core : findings.closed_cores) of_class(core.code)->add_core(core, keeps_counts);
}

// Adds the patches from `first` on, while they are of its class and all their numbers fit 59 bits.
// Those are nearly all, and their sums can stay in registers. Returns where it stopped.
size_t add_narrow_values(const PatchList& patches, size_t first, size_t column, double scale,
                         MeasureTotals& totals) {
  constexpr size_t most_without_overflow = 256;
  Uint128 sum = 0;
  Uint128 weighted = 0;
  Uint128 squares = 0;
  Uint128 sizes = 0;
  uint64_t least = UINT64_MAX;
  uint64_t most = 0;
  size_t i = first;
  for (const size_t end = std::min(patches.size(), first + most_without_overflow); i < end; ++i) {
    const double real = patches.row(i)[column];
    const bool fits = real >= 0 && real * scale < 0x1p59 && patches[i].size() >> 59 == 0;
    if (!fits || patches[i].code != patches[first].code) break;
    const auto value = static_cast<uint64_t>(to_fixed_point(real, scale));
    const auto size = static_cast<uint64_t>(patches[i].size());
    sum += value;
    weighted += Uint128{value} * size;
    squares += Uint128{value} * value;
    sizes += size;
    least = std::min(least, value);
    most = std::max(most, value);
  }
  if (i == first) return i;
  totals.patches += i - first;
  totals.size += sizes;
  totals.spread += {static_cast<Int128>(sum), WideSum::of(static_cast<Int128>(weighted)),
                    WideSum::of(static_cast<Int128>(squares)), least, most};
  return i;
}

}  // namespace

Tally::Tally(const SizeMetrics& size_metrics, bool for_medians, const MedianSearch* search)
    : size_metrics_(size_metrics), for_size_medians_(for_medians), for_core_medians_(for_medians) {
  if (search == nullptr) return;
  values_.emplace(*search);
  const auto seeks = [&](size_t first, size_t end) {
    return std::ranges::any_of(search->variables, [&](size_t i) { return i >= first && i < end; });
  };
  for_size_medians_ = seeks(0, patch_metric_count);
  for_core_medians_ = seeks(patch_metric_count, first_measure_variable);
}

void Tally::absorb(Findings& findings) {
  for (const Patch& patch : findings.closed) add_patch(patch);
  for (const Edge& edge : findings.edges) {
    edge_of({edge.low, edge.high}) += {edge.faces, edge.upright_faces, edge.ground_length};
  }
  add_cores(findings, for_core_medians_, rest_);
  if (values_) count_core_values();
  rest_.no_data_cells += findings.no_data_cells;
  findings.clear();
}

void Tally::absorb(const PatchBatch& batch) {
  if (size_metrics_.is_square()) return count_patch_sizes(batch);
  OfClass& tally = class_of(batch.code);
  add_to_digest(batch.code, measure_batch(batch, size_metrics_, tally.totals));
  for (size_t i = 0; for_size_medians_ && i < batch.size; ++i) {
    if (batch.cells[i] != 0) note_for_medians(tally, size_metrics_.patch_size_of(batch.at(i)), 1);
  }
}

void Tally::absorb(const PatchList& patches, size_t column, size_t measure, bool for_median) {
  const double scale = all_measures()[measure].scale;
  for (size_t i = 0; i < patches.size(); ++i) {
    OfClass& tally = class_of(patches[i].code);
    if (tally.measured.size() <= measure) tally.measured.resize(measure + 1);
    MeasureTotals& totals = tally.measured[measure];
    if (const size_t end = for_median ? i : add_narrow_values(patches, i, column, scale, totals);
        end > i) {
      i = end - 1;
      continue;
    }
    const double real = patches.row(i)[column];
    if (std::isnan(real)) {
      ++totals.nulls;
      continue;
    }
    const Int128 value = to_fixed_point(real, scale);
    ++totals.patches;
    totals.size += patches[i].size();
    if (value < least_huge_value) {
      totals.spread.add(value, 1, patches[i].size());
    } else {
      add_huge(value, patches[i].size(), totals.huge);
    }
    if (!for_median) continue;
    if (values_) {
      values_->add(tally.targets, first_measure_variable + measure, {&value, 1}, 1);
    } else {
      ++totals.counts[value];
    }
  }
}

void Tally::absorb_group(Code code, Uint128 size) {
  const size_t measure = group_measure();
  OfClass& tally = class_of(code);
  if (tally.measured.size() <= measure) tally.measured.resize(measure + 1);
  MeasureTotals& totals = tally.measured[measure];
  const auto value = static_cast<Int128>(size);
  ++totals.patches;
  totals.size += size;
  totals.spread.add(value, 1, size);
  if (values_) {
    values_->add(tally.targets, first_measure_variable + measure, {&value, 1}, 1);
  } else if (for_size_medians_) {
    ++totals.counts[value];
  }
}

void Tally::count_patch_sizes(const PatchBatch& batch) {
  OfClass& tally = class_of(batch.code);
  expect_patches(tally, batch.size);
  Uint128 size_to_rank = tally.totals.size_to_rank();
  if (size_to_rank == 1) size_to_rank = std::max(1U, size_of_large_patches(batch));

  thread_local std::vector<uint32_t> others;
  const auto limit = std::min<Uint128>(size_to_rank, tally.repeats.size() / table_side);
  add_to_digest(batch.code,
                count_batch(batch, static_cast<uint32_t>(limit), tally.repeats.data(), others));

  thread_local std::vector<RepeatedPatchSize> patch_sizes;
  make_room(patch_sizes, others.size());
  RepeatedPatchSize* end = patch_sizes.data();
  for (const uint32_t i : others) {
    *end++ = {batch.cells[i], 2 * uint64_t{batch.half_faces[i]}, 1};
    if (batch.cells[i] < size_to_rank) continue;
    tally.totals.consider_for_largest(batch.at(i));
    size_to_rank = std::max(size_to_rank, tally.totals.size_to_rank());
  }
  add_patch_sizes(tally, {patch_sizes.data(), end});
}

Totals Tally::take() {
  for (auto& [code, tally] : classes_) flush(tally);
  Totals totals = std::exchange(rest_, {});
  if (values_) totals.values = values_->take();
  for (auto& [code, tally] : classes_) {
    known_classes_[code & 0xff] = {};
    for (size_t measure = 0; measure < tally.measured.size(); ++measure) {
      MeasureTotals& of = tally.measured[measure];
      if (of.patches + of.nulls > 0) totals.measured[{code, measure}] = std::move(of);
    }
    if (tally.totals.patches > 0) totals.classes.emplace(code, std::move(tally.totals));
  }
  classes_.clear();
  for (const auto& [codes, faces] : totals.edges) known_edges_[slot_of(codes)] = {};
  return totals;
}

Tally::OfClass& Tally::class_of(Code code) {
  KnownClass& known = known_classes_[code & 0xff];
  if (known.code == code) return *known.tally;
  known = {code, &classes_[code]};
  if (values_ && known.tally->targets.empty()) known.tally->targets = values_->targets_of(code);
  return *known.tally;
}

EdgeFaces& Tally::edge_of(std::pair<Code, Code> codes) {
  KnownEdge& known = known_edges_[slot_of(codes)];
  if (known.codes != codes) known = {codes, &rest_.edges[codes]};
  return *known.faces;
}

void Tally::expect_patches(OfClass& tally, size_t count) {
  if (tally.patches_seen > INT32_MAX) flush(tally);  // Before a count can overflow.
  tally.patches_seen += count;
  const uint64_t rows = std::clamp<uint64_t>(
      std::bit_floor(tally.patches_seen / patches_worth_a_row), least_table_rows, table_side);
  if (tally.repeats.size() < rows * table_side) tally.repeats.resize(rows * table_side);
}

void Tally::add_patch(const Patch& patch) {
  add_to_digest(patch.code,
                digest_of(patch.first, patch.area_cells, patch.perimeter_faces, patch.code));
  OfClass& tally = class_of(patch.code);
  if (patch.size() >= tally.totals.size_to_rank()) tally.totals.consider_for_largest(patch);

  // The table knows nothing of upright faces, so it serves square cells alone.
  if (!size_metrics_.is_square()) {
    const PatchSize patch_size = size_metrics_.patch_size_of(patch);
    if (for_size_medians_) note_for_medians(tally, patch_size, 1);
    return tally.totals.add(patch_size, 1, size_metrics_);
  }
  expect_patches(tally, 1);
  const uint64_t half_faces = patch.perimeter_faces / 2;
  if (patch.area_cells < tally.repeats.size() / table_side && half_faces < table_side) {
    ++tally.repeats[patch.area_cells * table_side + half_faces];
  } else {
    add_patch_sizes(tally, {{{patch.area_cells, patch.perimeter_faces, 1}}});
  }
}

void Tally::note_for_medians(OfClass& tally, const PatchSize& patch_size, uint64_t times) {
  if (values_) {
    values_->add(tally.targets, 0, size_metrics_.measure(patch_size).values, times);
  } else {
    tally.totals.patch_sizes[patch_size] += times;
  }
}

// Moves the values that the cores have listed into the histograms.
void Tally::count_core_values() {
  for (auto& [code, cores] : rest_.cores) {
    for (size_t metric = 0; metric < core_metric_count; ++metric) {
      for (const auto& [value, times] : std::exchange(cores.counts[metric], {})) {
        values_->add(class_of(code).targets, variable_of(CoreMetric(metric)),
                     {{static_cast<Int128>(value)}}, times);
      }
    }
  }
}

// A short list is put aside until there are enough patch sizes to be worth measuring in vector
// code.
void Tally::add_patch_sizes(OfClass& tally, std::span<const RepeatedPatchSize> patch_sizes) {
  for (size_t i = 0; for_size_medians_ && i < patch_sizes.size(); ++i) {
    note_for_medians(tally, {patch_sizes[i].area_cells, patch_sizes[i].perimeter_faces},
                     patch_sizes[i].times);
  }
  if (patch_sizes.size() >= patch_sizes_at_a_time)
    return measure_patch_sizes(patch_sizes, size_metrics_, tally.totals);
  tally.waiting.insert(tally.waiting.end(), patch_sizes.begin(), patch_sizes.end());
  if (tally.waiting.size() >= patch_sizes_at_a_time) measure_waiting(tally);
}

void Tally::measure_waiting(OfClass& tally) {
  measure_patch_sizes(tally.waiting, size_metrics_, tally.totals);
  tally.waiting.clear();
}

void Tally::flush(OfClass& tally) {
  tally.patches_seen = 0;
  thread_local std::vector<RepeatedPatchSize> patch_sizes;
  patch_sizes.clear();
  take_repeats(tally.repeats, patch_sizes);
  add_patch_sizes(tally, patch_sizes);
  measure_waiting(tally);
}

}  // namespace patchcensus
