#include "measuring/measurer.h"

#include <numeric>

#include "measuring/antimeridian.h"
#include "measuring/link_search.h"
#include "measuring/neighbour_search.h"
#include "outlines/finish.h"

namespace patchcensus {
namespace {

constexpr size_t rows_in_cache = 256;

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

// All runs that the search for links has to see.
std::map<Code, LabelledRuns> bands_of(const TilePieces& pieces,
                                      const std::vector<uint32_t>& entry_of_piece,
                                      const MeasuredPart& part, const MeasureSet& measures) {
  const auto is_compared_with_others = [&](Code code) {
    return measures.needs().similar_classes &&
           std::ranges::any_of(measures.context().options.similarity, [&](const auto& weight) {
             return weight.first.first == code || weight.first.second == code;
           });
  };
  std::map<Code, LabelledRuns> bands;
  std::vector<LabelledRuns*> homes(pieces.size());
  for (const auto [code, begin, end] : pieces.classes()) {
    LabelledRuns& band = bands[is_compared_with_others(code) ? no_data : code];
    for (uint32_t piece = begin; piece < end; ++piece) {
      if (measures.compares(part.entries[entry_of_piece[piece]].facts)) homes[piece] = &band;
    }
  }
  pieces.for_each_run([&](const CellRun& run, uint32_t piece) {
    if (homes[piece] == nullptr) return;
    homes[piece]->push_back({run, entry_of_piece[piece], pieces.patch_of(piece)});
  });
  return bands;
}

}  // namespace

Result<> Measurer::measure_tile(const LabeledTile& tile, Summary& summary) const {
  if (needs_.whole_patches && tile.rim.size() < summary.open.size()) {
    return patches_changed(summary.rect);
  }
  thread_local TilePieces pieces;
  pieces.list(tile.cells.palette, summary.rect, tile.scan);
  MeasuredPart part;
  TRY_ASSIGN(const std::vector<Place> groups, name_groups(tile, pieces, summary, part));
  const auto group_of = [&](uint32_t piece) { return groups.empty() ? 0 : groups[piece]; };
  if (needs_.whole_patches) pieces.name_open_pieces(summary.open, tile.rim);
  if (measures_.reads_runs()) {
    measures_.is_scouting() ? pieces.sort_runs_of(summary.open) : pieces.sort_all_runs();
  }
  std::vector<Nearest> nearest(needs_.nearest ? pieces.size() : 0);
  if (needs_.nearest) part.halo = NeighbourSearch(measures_, nearest).search_tile(pieces);

  std::vector<HeldPiece> held;
  for (size_t i = 0; const Patch& open : summary.open) {
    const uint32_t piece = pieces.piece_at(open.first);
    held.push_back({piece, &open, /*is_open=*/true, needs_.whole_patches ? &tile.rim[i++] : nullptr,
                    group_of(piece)});
  }
  std::array<uint32_t, 256> last_pieces{};  // Each class's patches come nearly in order.
  // A scout has no use for a patch that lies within one tile.
  for (const Patch& patch : measures_.is_scouting() ? std::span<const Patch>() : tile.closed) {
    uint32_t& last = last_pieces[patch.code & 0xff];
    const uint32_t piece = last = pieces.piece_after(last, patch.first);
    const Rect box = pieces.box_of(piece, patch.first);
    const Nearest own = needs_.nearest ? nearest[piece] : Nearest();
    if (needs_.neighbours || needs_.outlines ||
        (needs_.nearest && !is_out_of_reach(box, own.squared, summary.rect, job_))) {
      held.push_back({.number = piece, .sums = &patch, .group = group_of(piece)});
    } else {
      measures_.finish_whole(pieces.runs_of(piece), box, tile.cells, summary.rect, patch, own,
                             group_of(piece), rows_);
      if (rows_.patches.size() >= rows_in_cache && drain_) TRY(drain_());
    }
  }

  const std::vector<uint32_t> entry_of_piece = hold(held, pieces, tile.cells, part);
  part.halo.renumber(entry_of_piece);
  for (size_t i = 0; needs_.nearest && i < held.size(); ++i) {
    Nearest& of_patch = part.nearest[entry_of_piece[held[i].number]];
    of_patch = std::min(of_patch, nearest[held[i].number]);
  }
  if (needs_.neighbours) part.halo.bands = bands_of(pieces, entry_of_piece, part, measures_);
  return settle(std::move(part), /*is_last=*/false, summary);
}

// Finds the tile's groups. If the job names them, it returns the name of each piece's.
Result<std::vector<Place>> Measurer::name_groups(const LabeledTile& tile, const TilePieces& pieces,
                                                 const Summary& summary, MeasuredPart& part) const {
  std::vector<Place> names;
  if (!needs_.groups) return names;
  Grouped all = group_tile(pieces, summary.open, tile.closed, job_);
  rows_.groups.insert(rows_.groups.end(), all.closed.begin(), all.closed.end());
  part.groups = std::move(all.open);
  if (!measures_.names_groups()) return names;
  const auto told = tile.rim.subspan(summary.open.size());
  if (told.size() != part.groups.groups.size()) return patches_changed(summary.rect);
  for (const size_t i : all.of_member) {
    names.push_back(i < told.size() ? told[i].first : all.closed[i - told.size()].first);
  }
  return names;
}

// A scout lists the groups in `joined` too, each kind after the patches of that kind, so that
// hand_down carries their facts.
void Measurer::join_groups(Halves halves, size_t closed_patches, Joined& joined,
                           MeasuredPart& part) const {
  static const OpenGroups none;
  std::vector<const OpenGroups*> parts;
  for (const Summary* half : halves)
    parts.push_back(half->measured ? &half->measured->groups : &none);
  Grouped all = merge_groups(parts, joined, job_);
  rows_.groups.insert(rows_.groups.end(), all.closed.begin(), all.closed.end());
  part.groups = std::move(all.open);
  if (!measures_.is_scouting()) return;
  const size_t patches = joined.summary.open.size();
  const size_t groups = part.groups.groups.size();
  joined.groups_of_first = parts.front()->groups.size();
  joined.open_groups = groups;
  const std::vector<uint32_t> of_piece = std::exchange(joined.patch_of_piece, {});
  auto piece = of_piece.begin();
  auto member = all.of_member.begin();
  for (const OpenGroups* each : parts) {
    for (size_t left = each->of_open_patch.size(); left > 0; --left, ++piece) {
      joined.patch_of_piece.push_back(*piece + (*piece < patches ? 0 : groups));
    }
    for (size_t left = each->groups.size(); left > 0; --left, ++member) {
      joined.patch_of_piece.push_back(patches + *member + (*member < groups ? 0 : closed_patches));
    }
  }
}

// Fills the part's entries, and returns the entry of each of the tile's pieces, or no_patch.
std::vector<uint32_t> Measurer::hold(std::span<const HeldPiece> held, const TilePieces& pieces,
                                     const Cells& cells, MeasuredPart& part) const {
  std::vector<Placement> placements;
  placements.reserve(held.size());
  for (const auto& [number, sums, is_open, whole, group] : held) {
    const bool is_past_the_edge =
        whole != nullptr && pieces.box_of(number, sums->first).col < whole->box.col;
    placements.push_back({pieces.patch_of(number), is_past_the_edge ? job_.frame.bounds.cols : 0});
  }
  const std::vector<uint32_t> entry_of = make_entries(placements, part);
  std::vector<uint32_t> entry_of_piece(pieces.size(), no_patch);
  for (size_t i = 0; i < held.size(); ++i) {
    const auto [number, sums, is_open, whole, group] = held[i];
    const uint32_t entry = entry_of_piece[number] = entry_of[i];
    const PatchFacts own{sums->first, sums->code, sums->area_cells, sums->size(),
                         pieces.box_of(number, sums->first)};
    PatchFacts& patch = part.entries[entry].facts = whole != nullptr ? *whole : own;
    patch.group = group;
    if (!is_open) part.entries[entry].closed = *sums;
    if (!measures_.reads_runs()) continue;
    const PatchPiece piece{pieces.runs_of(number), own.box, cells, patch, pieces.tile()};
    if (needs_.whole_patches && !is_open) patch.centre = measures_.centre_of(piece);
    measures_.for_each([&](const Measure& measure, size_t column) {
      measure.add({*part.states[column], entry}, piece, placements[i].shift_cols);
    });
    // A piece that is open may yet grow large enough.
    if (needs_.outlines &&
        (is_open ? measures_.filter().keeps_class(own.code) : measures_.keeps(own))) {
      part.corners[entry].add(piece.runs);
    }
  }
  return entry_of_piece;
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
  if (needs_.groups) join_groups(halves, closed.size(), joined, part);
  const bool is_last = halves.size() == 1;
  if (needs_.compares_patches()) {
    const NeighbourSearch search(measures_, part.nearest);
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
  const bool is_empty = part.entries.empty() && part.halo.empty() && part.groups.groups.empty();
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
  for (const PatchGroup& group : rows.groups)
    facts.push_back({.first = group.first, .box = {0, 0, 1, 1}});
  return facts;
}

}  // namespace patchcensus
