#include "measuring/measurer.h"

#include <numeric>

#include "measuring/antimeridian.h"
#include "measuring/link_search.h"
#include "measuring/tile_pieces.h"
#include "outlines/finish.h"

namespace patchcensus {
namespace {

void add_facts(PatchFacts more, int64_t shift_cols, PatchFacts& facts) {
  more.box.col += shift_cols;
  facts.box = facts.size == 0 ? more.box : box_around(facts.box, more.box);
  facts.code = more.code;
  facts.cells += more.cells;
  facts.size += more.size;
}

// In a second pass, the two sizes come from different readings of the map.
Result<> note_closed(std::span<const Patch> closed, MeasuredPart& part) {
  for (const Patch& patch : closed) {
    const uint32_t entry = part.find(patch.first);
    if (entry == no_patch || part.entries[entry].facts.size != patch.size()) {
      return patches_changed({col_of(patch.first), row_of(patch.first), 1, 1});
    }
    part.entries[entry].closed = patch;
  }
  return {};
}

// For each piece, its number among the summary's open patches, or no_patch.
std::vector<uint32_t> open_numbers(const TilePieces& pieces, const Summary& summary) {
  const std::vector<PatchFacts>& facts = pieces.facts();
  std::vector<uint32_t> numbers(facts.size(), no_patch);
  for (uint32_t i = 0; i < summary.open.size(); ++i) {
    const auto at = std::ranges::lower_bound(facts, summary.open[i].first, {}, &PatchFacts::first);
    numbers[at - facts.begin()] = i;
  }
  return numbers;
}

std::map<Code, LabelledRuns> runs_by_class(const TilePieces& pieces,
                                           const std::vector<uint32_t>& entry_of_piece,
                                           const MeasuredPart& part, const MeasureSet& measures) {
  std::map<Code, size_t> counts;
  for (size_t piece = 0; piece < entry_of_piece.size(); ++piece) {
    counts[pieces.facts()[piece].code] += pieces.runs_of(piece).size();
  }
  std::map<Code, LabelledRuns> runs;
  for (const auto& [code, count] : counts) runs[code].reserve(count);
  std::vector<std::pair<LabelledRuns*, Place>> homes;
  for (const uint32_t entry : entry_of_piece) {
    const PatchFacts& patch = part.entries[entry].facts;
    homes.emplace_back(measures.compares(patch) ? &runs[patch.code] : nullptr, patch.first);
  }
  pieces.for_each_run([&](const CellRun& run, uint32_t piece) {
    const auto& [home, patch] = homes[piece];
    if (home != nullptr) home->push_back({run, entry_of_piece[piece], patch});
  });
  return runs;
}

}  // namespace

Result<> Measurer::measure_tile(const LabeledTile& tile, Summary& summary) const {
  if (needs_.whole_patches && tile.rim.size() != summary.open.size()) {
    return patches_changed(summary.rect);
  }
  thread_local TilePieces pieces;
  pieces.sort_runs(tile.cells, summary.rect, tile.scan, job_.frame);
  const std::vector<uint32_t> open = open_numbers(pieces, summary);
  const auto is_told = [&](size_t piece) {
    return needs_.whole_patches && open[piece] != no_patch;
  };

  // A scout has no use for a patch that lies within one tile.
  std::vector<uint32_t> wanted;
  std::vector<Placement> placements;
  for (uint32_t piece = 0; piece < open.size(); ++piece) {
    if (measures_.is_scouting() && open[piece] == no_patch) continue;
    const PatchFacts& own = pieces.facts()[piece];
    const PatchFacts& patch = is_told(piece) ? tile.rim[open[piece]] : own;
    wanted.push_back(piece);
    placements.push_back({patch.first, own.box.col < patch.box.col ? job_.frame.bounds.cols : 0});
  }

  MeasuredPart part;
  const std::vector<uint32_t> entry_of = make_entries(placements, part);
  for (size_t i = 0; i < wanted.size(); ++i) {
    const PatchFacts& own = pieces.facts()[wanted[i]];
    PatchFacts& patch = part.entries[entry_of[i]].facts;
    patch = is_told(wanted[i]) ? tile.rim[open[wanted[i]]] : own;
    const PatchPiece piece{pieces.runs_of(wanted[i]), own.box, tile.cells, patch};
    if (needs_.whole_patches && !is_told(wanted[i])) patch.centre = measures_.centre_of(piece);
    measures_.for_each([&](const Measure& measure, size_t column) {
      measure.add({*part.states[column], entry_of[i]}, piece, placements[i].shift_cols);
    });
    // A piece that is open may yet grow large enough.
    if (needs_.outlines && (open[wanted[i]] != no_patch ? measures_.filter().keeps_class(own.code)
                                                        : measures_.keeps(own))) {
      part.corners[entry_of[i]].add(piece.runs);
    }
  }
  if (!measures_.is_scouting()) TRY(note_closed(tile.closed, part));
  if (needs_.compares_patches()) {
    part.halo = NeighbourSearch(job_, needs_, part.nearest)
                    .search_tile(runs_by_class(pieces, entry_of, part, measures_), summary.rect);
  }
  return settle(std::move(part), /*is_last=*/false, summary);
}

Result<> Measurer::merge(Halves halves, std::span<const Patch> closed, Joined& joined) const {
  const std::vector<Placement> placements = place_entries(halves, closed, joined);
  MeasuredPart part;
  const std::vector<uint32_t> entry_of = make_entries(placements, part);
  std::array<Halo, 2> halos;
  size_t at = 0;
  for (size_t half = 0; half < halves.size(); ++half) {
    if (!halves[half]->measured) continue;
    const MeasuredPart& from = *halves[half]->measured;
    halos[half] = from.halo;
    halos[half].renumber(std::span(entry_of).subspan(at));
    for (size_t old = 0; old < from.entries.size(); ++old, ++at) {
      const uint32_t to = entry_of[at];
      if (needs_.whole_patches) {
        part.entries[to] = from.entries[old];
      } else {
        add_facts(from.entries[old].facts, placements[at].shift_cols, part.entries[to].facts);
      }
      if (needs_.nearest) part.nearest[to] = std::min(part.nearest[to], from.nearest[old]);
      // Corners are not shifted, so the antimeridian cuts an outline.
      if (needs_.outlines) part.corners[to].add(from.corners[old]);
      measures_.for_each([&](const Measure& measure, size_t i) {
        measure.combine({*part.states[i], to}, {*from.states[i], old}, placements[at].shift_cols);
      });
    }
  }
  TRY(note_closed(closed, part));
  const bool is_last = halves.size() == 1;
  if (needs_.compares_patches()) {
    const NeighbourSearch search(job_, needs_, part.nearest);
    part.halo = is_last ? search.search_antimeridian(std::move(halos[0]))
                        : search.search_seam(std::move(halos[0]), halos[1], halves[0]->rect,
                                             joined.summary.rect);
  }
  return settle(std::move(part), is_last, joined.summary);
}

// For the entries of each half in turn.
std::vector<Measurer::Placement> Measurer::place_entries(Halves halves,
                                                         std::span<const Patch> closed,
                                                         const Joined& joined) const {
  std::vector<Placement> placements;
  const auto shifts = halves.size() == 1 && job_.frame.wraps
                          ? shifts_at_antimeridian(*halves[0], job_.frame)
                          : std::vector<int64_t>(joined.patch_of_piece.size());
  const std::vector<Patch>& open = joined.summary.open;
  placements.reserve(shifts.size());
  size_t piece = 0;
  for (const Summary* half : halves) {
    if (!half->measured) continue;
    const size_t start = placements.size();
    for (const auto& entry : half->measured->entries) placements.push_back({entry.facts.first});
    if (needs_.whole_patches) continue;
    for (const Patch& patch : half->open) {
      const size_t number = joined.patch_of_piece[piece];
      const Patch& whole = number < open.size() ? open[number] : closed[number - open.size()];
      placements[start + half->measured->find(patch.first)] = {whole.first, shifts[piece++]};
    }
  }
  return placements;
}

// Makes one blank entry for each patch, and returns the entry of each placement.
std::vector<uint32_t> Measurer::make_entries(const std::vector<Placement>& placements,
                                             MeasuredPart& part) const {
  std::vector<uint32_t> order(placements.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t i) { return placements[i].patch; });
  std::vector<uint32_t> entry_of(placements.size());
  part.entries.reserve(placements.size());
  for (const uint32_t i : order) {
    if (part.entries.empty() || part.entries.back().facts.first != placements[i].patch) {
      part.entries.push_back({{.first = placements[i].patch}});
    }
    entry_of[i] = part.entries.size() - 1;
  }
  part.states = measures_.blank_states(part.entries.size());
  part.nearest.resize(needs_.nearest ? part.entries.size() : 0);
  part.corners.resize(needs_.outlines ? part.entries.size() : 0);
  return entry_of;
}

Result<> Measurer::settle_links(MeasuredPart& part, std::span<const PatchLink> links) const {
  constexpr size_t most_rows_held = 1 << 20;
  const auto meet = [&](uint32_t entry, uint32_t other, double squared) {
    const Neighbour neighbour{part.entries[entry].facts.code, part.entries[other].facts, squared};
    measures_.for_each([&](const Measure& measure, size_t i) {
      measure.meet({*part.states[i], entry}, neighbour);
    });
  };
  for (const PatchLink& link : links) {
    meet(link.low, link.high, link.squared);
    meet(link.high, link.low, link.squared);
    measures_.list_link(part.entries[link.low].facts, part.entries[link.high].facts, link.squared,
                        link.ends, rows_);
  }
  return rows_.links.size() > most_rows_held && drain_ ? drain_() : Result<>();
}

Result<> Measurer::settle_outline(const PatchFacts& patch, bool is_finished, const Rect& rect,
                                  HeldCorners& held) const {
  if (is_finished && measures_.keeps(patch)) {
    TRY_ASSIGN(rows_.outlines.emplace_back(), finish_outline(patch, held.take(rect), job_.map));
    return {};
  }
  // Even if it fails the filter, since another tiling might have found it too large before that.
  if (may_have_too_many_vertices(held.size())) {
    Corners corners = held.take(rect);
    TRY(check_outline_so_far(patch, is_finished ? grown(rect, 1) : rect, corners));
    held = HeldCorners(std::move(corners));
  }
  if (!is_finished) held.pack();
  return {};
}

Result<> Measurer::settle(MeasuredPart part, bool is_last, Summary& summary) const {
  const auto sees_all_within = [&](size_t entry, double squared) {
    return is_last || is_out_of_reach(part.entries[entry].facts.box, squared, summary.rect, job_);
  };
  std::vector<bool> has_all_links(part.entries.size());
  for (size_t i = 0; i < part.entries.size(); ++i) {
    has_all_links[i] =
        part.entries[i].closed && (!needs_.neighbours || sees_all_within(i, job_.squared_radius));
  }
  // An ocean meets each island within the island's own tile, and so never lists its neighbours.
  if (needs_.neighbours) {
    TRY(search_links(part, has_all_links, summary.rect, measures_,
                     [&](std::span<const PatchLink> links) { return settle_links(part, links); }));
  }

  thread_local std::vector<uint32_t> unfinished;
  unfinished.clear();
  std::vector<uint32_t> number(part.entries.size(), no_patch);
  for (size_t i = 0; i < part.entries.size(); ++i) {
    auto& [facts, closed] = part.entries[i];
    const Nearest nearest = needs_.nearest ? part.nearest[i] : Nearest();
    const bool is_finished =
        has_all_links[i] && (!needs_.nearest || sees_all_within(i, nearest.squared));
    if (needs_.outlines) TRY(settle_outline(facts, is_finished, summary.rect, part.corners[i]));
    if (is_finished) {
      facts.box = job_.box_of_whole(facts);
      measures_.finish(part.states, i, {*closed, facts, nearest}, rows_);
      continue;
    }
    number[i] = unfinished.size();
    unfinished.push_back(i);
  }
  keep_only(unfinished, part.entries);
  if (needs_.nearest) keep_only(unfinished, part.nearest);
  if (needs_.outlines) keep_only(unfinished, part.corners);
  part.halo.renumber(number);
  measures_.for_each([&](const Measure& measure, size_t column) {
    measure.keep(*part.states[column], unfinished, summary.rect);
  });
  const bool is_empty = part.entries.empty() && part.halo.empty();
  summary.measured = is_empty ? nullptr : std::make_shared<const MeasuredPart>(std::move(part));
  return {};
}

Result<std::vector<PatchFacts>> scout_merge(const MeasureSet& scouts, Halves halves,
                                            std::span<const Patch> closed, Joined& joined) {
  MeasuredRows rows;
  TRY(Measurer(scouts, rows).merge(halves, closed, joined));
  std::vector<PatchFacts> facts;
  for (const Patch& patch : closed) {
    facts.push_back(*std::ranges::lower_bound(rows.facts, patch.first, {}, &PatchFacts::first));
  }
  return facts;
}

}  // namespace patchcensus
