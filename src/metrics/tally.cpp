#include "metrics/tally.h"

#include <utility>

#include "metrics/count_batch.h"

namespace patchcensus {
namespace {

// Below this many patches, clearing and reading a table costs more than measuring each.
constexpr uint64_t patches_worth_a_table = 256;

constexpr size_t outlines_at_a_time = 192;

}  // namespace

void Tally::absorb(Findings& findings) {
  for (const Patch& patch : findings.closed) add_patch(patch);
  for (const Edge& edge : findings.edges) {
    edge_of({edge.low, edge.high}) += {edge.faces, edge.upright_faces, edge.ground_length};
  }
  for (const Patch& core : findings.closed_cores)
    rest_.cores[core.code].add_core(core, keep_outlines_);
  rest_.no_data_cells += findings.no_data_cells;
  findings.clear();
}

void Tally::absorb(const PatchBatch& batch) {
  OfClass& tally = class_of(batch.code);
  if (!ruler_.is_square() && !keep_outlines_) {
    rest_.digest += weigh_batch(batch, ruler_, tally.totals);
    return;
  }
  expect_patches(tally, batch.size);

  // A batch begins with its larger patches, so a few of them raise the bar for the rest.
  size_t begin = 0;
  for (; begin < batch.size && (tally.repeats.empty() || begin < 2 * largest_patches_kept);
       ++begin) {
    if (batch.cells[begin] != 0) add_patch(batch.at(begin));
  }
  if (begin == batch.size) return;

  thread_local std::vector<uint32_t> others;
  const PatchBatch rest = batch.from(begin);
  const auto limit =
      static_cast<uint32_t>(std::min<Uint128>(tally.totals.size_to_rank(), table_side));
  rest_.digest += count_batch(rest, limit, tally.repeats.data(), others);
  add_others(tally, rest, others);
}

void Tally::add_others(OfClass& tally, const PatchBatch& batch, std::span<const uint32_t> others) {
  thread_local std::vector<RepeatedOutline> outlines;
  outlines.resize(others.size());
  Uint128 size_to_rank = tally.totals.size_to_rank();
  for (size_t n = 0; n < others.size(); ++n) {
    const uint32_t i = others[n];
    outlines[n] = {batch.cells[i], 2 * uint64_t{batch.half_faces[i]}, 1};
    if (batch.cells[i] < size_to_rank) continue;
    tally.totals.consider_for_largest(batch.at(i));
    size_to_rank = tally.totals.size_to_rank();
  }
  add_outlines(tally, outlines);
}

Totals Tally::take() {
  Totals totals = std::exchange(rest_, {});
  for (auto& [code, tally] : classes_) {
    flush(tally);
    if (tally.totals.patches > 0) totals.classes.emplace(code, std::move(tally.totals));
  }
  classes_.clear();
  known_classes_.fill({});
  known_edges_.fill({});
  return totals;
}

Tally::OfClass& Tally::class_of(Code code) {
  KnownClass& known = known_classes_[code & 0xff];
  if (known.code != code) known = {code, &classes_[code]};
  return *known.tally;
}

EdgeFaces& Tally::edge_of(std::pair<Code, Code> codes) {
  const auto key =
      static_cast<uint32_t>(codes.first) * 131'101U + static_cast<uint32_t>(codes.second);
  KnownEdge& known = known_edges_[key * 0x9e3779b1U >> 22];
  if (known.codes != codes) known = {codes, &rest_.edges[codes]};
  return *known.faces;
}

// The table knows nothing of upright faces, so it serves square cells alone.
void Tally::expect_patches(OfClass& tally, size_t count) {
  if (tally.patches_seen > INT32_MAX) flush(tally);  // Before a count can overflow.
  tally.patches_seen += count;
  if (tally.repeats.empty() && tally.patches_seen >= patches_worth_a_table && ruler_.is_square()) {
    tally.repeats.resize(table_size);
  }
}

void Tally::add_patch(const Patch& patch) {
  rest_.digest += digest_of(patch.first, patch.area_cells, patch.perimeter_faces, patch.code);
  OfClass& tally = class_of(patch.code);
  expect_patches(tally, 1);
  if (patch.cores != 0) rest_.cores[patch.code].add_patch(patch, keep_outlines_);
  if (patch.size() >= tally.totals.size_to_rank()) tally.totals.consider_for_largest(patch);
  if (!tally.repeats.empty() && fits_table(patch.area_cells, patch.perimeter_faces / 2)) {
    ++tally.repeats[patch.area_cells * table_side + patch.perimeter_faces / 2];
  } else {
    add_outline(tally, ruler_.outline_of(patch));
  }
}

void Tally::add_outline(OfClass& tally, const Outline& outline) {
  if (!tally.repeats.empty()) {
    return add_outlines(tally, {{{outline.area_cells, outline.perimeter_faces, 1}}});
  }
  if (keep_outlines_) tally.totals.outlines[outline] += 1;
  tally.totals.add(outline, 1, ruler_);
}

// A few outlines wait for more, to be worth the vectors.
void Tally::add_outlines(OfClass& tally, std::span<const RepeatedOutline> outlines) {
  for (size_t i = 0; keep_outlines_ && i < outlines.size(); ++i) {
    tally.totals.outlines[{outlines[i].area_cells, outlines[i].perimeter_faces}] +=
        outlines[i].times;
  }
  if (outlines.size() >= outlines_at_a_time) return weigh_outlines(outlines, ruler_, tally.totals);
  tally.waiting.insert(tally.waiting.end(), outlines.begin(), outlines.end());
  if (tally.waiting.size() >= outlines_at_a_time) weigh_waiting(tally);
}

void Tally::weigh_waiting(OfClass& tally) {
  weigh_outlines(tally.waiting, ruler_, tally.totals);
  tally.waiting.clear();
}

void Tally::flush(OfClass& tally) {
  tally.patches_seen = 0;
  if (tally.repeats.empty()) return;
  thread_local std::vector<RepeatedOutline> outlines;
  outlines.clear();
  take_repeats(tally.repeats.data(), outlines);
  add_outlines(tally, outlines);
  weigh_waiting(tally);
}

}  // namespace patchcensus
