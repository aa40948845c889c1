#include "measuring/measurer.h"

#include <numeric>

#include "base/check.h"
#include "measuring/antimeridian.h"
#include "measuring/tile_pieces.h"

namespace patchcensus {
namespace {

// Makes one blank entry for each distinct name, and returns the entry of each of `names`.
std::vector<uint32_t> make_entries(const std::vector<Place>& names, const MeasureSet& measures,
                                   MeasuredPart& part) {
  std::vector<uint32_t> order(names.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t i) { return names[i]; });
  std::vector<uint32_t> entry_of(names.size());
  part.entries.reserve(names.size());
  for (const uint32_t i : order) {
    if (part.entries.empty() || part.entries.back().facts.first != names[i]) {
      part.entries.push_back({{.first = names[i]}});
    }
    entry_of[i] = part.entries.size() - 1;
  }
  part.states = measures.blank_states(part.entries.size());
  return entry_of;
}

void add_facts(PatchFacts more, int64_t shift_cols, PatchFacts& facts) {
  more.box.col += shift_cols;
  facts.box = facts.size == 0 ? more.box : box_around(facts.box, more.box);
  facts.code = more.code;
  facts.size += more.size;
}

void note_closed(std::span<const Patch> closed, MeasuredPart& part) {
  for (const Patch& patch : closed) {
    const uint32_t entry = part.find(patch.first);
    CHECK(entry != no_patch && part.entries[entry].facts.size == patch.size(),
          "the measures lost or repeated a part of the patch at row {}, column {}",
          row_of(patch.first), col_of(patch.first));
    part.entries[entry].closed = patch;
  }
}

}  // namespace

void Measurer::measure_tile(const LabeledTile& tile, Summary& summary) const {
  thread_local TilePieces pieces;
  pieces.sort_runs(tile.cells, summary.rect, tile.scan, measures_.context().frame);
  MeasuredPart part{.states = measures_.blank_states(pieces.facts().size())};
  part.entries.reserve(pieces.facts().size());
  for (const PatchFacts& facts : pieces.facts()) {
    const size_t entry = part.entries.size();
    part.entries.push_back({facts});
    const PatchPiece piece{pieces.runs_of(entry), facts.box, tile.cells, facts};
    measures_.for_each(
        [&](const Measure& measure, size_t i) { measure.add({*part.states[i], entry}, piece, 0); });
  }
  note_closed(tile.closed, part);
  settle(std::move(part), summary);
}

void Measurer::merge(std::span<const Summary* const> halves, std::span<const Patch> closed,
                     Joined& joined) const {
  // For the entries of both halves in turn: the patch's name after the merge, and its shift.
  std::vector<Place> names;
  std::vector<int64_t> shifts;
  const auto open_shifts = halves.size() == 1
                               ? shifts_at_antimeridian(*halves[0], measures_.context().frame)
                               : std::vector<int64_t>(joined.patch_of_piece.size());
  const std::vector<Patch>& open = joined.summary.open;
  size_t piece = 0;
  for (const Summary* half : halves) {
    const size_t start = names.size();
    names.resize(start + half->open.size());
    shifts.resize(names.size());
    for (const Patch& patch : half->open) {
      const size_t entry = start + half->measured->find(patch.first);
      const size_t number = joined.patch_of_piece[piece];
      names[entry] = (number < open.size() ? open[number] : closed[number - open.size()]).first;
      shifts[entry] = open_shifts[piece++];
    }
  }

  MeasuredPart part;
  const std::vector<uint32_t> entry_of = make_entries(names, measures_, part);
  size_t at = 0;
  for (const Summary* half : halves) {
    for (size_t old = 0; half->measured && old < half->measured->entries.size(); ++old, ++at) {
      const MeasuredPart& from = *half->measured;
      add_facts(from.entries[old].facts, shifts[at], part.entries[entry_of[at]].facts);
      measures_.for_each([&](const Measure& measure, size_t i) {
        measure.combine({*part.states[i], entry_of[at]}, {*from.states[i], old}, shifts[at]);
      });
    }
  }
  note_closed(closed, part);
  settle(std::move(part), joined.summary);
}

void Measurer::settle(MeasuredPart part, Summary& summary) const {
  const MeasureContext& context = measures_.context();
  std::vector<uint32_t> unfinished;
  for (uint32_t i = 0; i < part.entries.size(); ++i) {
    auto& [facts, closed] = part.entries[i];
    if (!closed) {
      unfinished.push_back(i);
      continue;
    }
    if (context.circles_the_globe(facts)) {
      facts.box = {context.frame.bounds.col, facts.box.row, context.frame.bounds.cols,
                   facts.box.rows};
    }
    measures_.finish(part.states, i, {*closed, facts}, rows_);
  }
  summary.measured = nullptr;
  if (unfinished.empty()) return;

  MeasuredPart rest{.states = measures_.blank_states(unfinished.size())};
  for (const uint32_t old : unfinished) {
    measures_.for_each([&](const Measure& measure, size_t i) {
      measure.combine({*rest.states[i], rest.entries.size()}, {*part.states[i], old}, 0);
    });
    rest.entries.push_back(part.entries[old]);
  }
  summary.measured = std::make_shared<const MeasuredPart>(std::move(rest));
}

}  // namespace patchcensus
