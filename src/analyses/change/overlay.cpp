#include "analyses/change/overlay.h"

#include "census/descent.h"

namespace patchcensus {
namespace {

// Two tiles of this side, their runs and their labels fit in a core's own cache.
constexpr int64_t usual_tile_side = 512;

using Pieces = std::vector<UnfinishedPatch>;

// One for each patch of `unclosed`, a summary with all the patches and rims of a rectangle.
Result<Pieces> pieces_of(const Summary& unclosed, const std::vector<WholePatch>& rim,
                         const Frame& frame) {
  Pieces pieces;
  pieces.reserve(unclosed.open.size());
  for (const Patch& patch : unclosed.open) {
    pieces.push_back({{patch.first, patch.code, patch.area_cells, patch.size()}, patch.area_cells});
  }
  const std::vector<uint32_t> open = open_patches_of(unclosed, frame);
  if (open.size() != rim.size()) return patches_changed(unclosed.rect);
  for (size_t i = 0; i < rim.size(); ++i) {
    pieces[open[i]].seen.first = rim[i].first;
    pieces[open[i]].cells_in_all = rim[i].cells;
  }
  return pieces;
}

void link_if_alike(LinkedPatch& earlier, LinkedPatch& later, uint64_t cells, Uint128 size) {
  if (earlier.code != later.code) return;
  earlier.link(later.first, cells, size);
  later.link(earlier.first, cells, size);
}

// Steps along the runs of one row of both tiles.
void link_row(const ByDate<Labeler>& labelers, const Rect& tile, int64_t y, uint64_t cell_size,
              ByDate<Pieces>& pieces) {
  const Scan& earlier = labelers[before].scan();
  const Scan& later = labelers[after].scan();
  const auto end_of = [&](const Scan& scan, uint32_t run) -> int64_t {
    return run + 1 < scan.first_run[y + 1] ? scan.run_col[run + 1] : tile.cols;
  };
  uint32_t a = earlier.first_run[y];
  uint32_t b = later.first_run[y];
  for (int64_t col = 0; col < tile.cols;) {
    const int64_t end_a = end_of(earlier, a);
    const int64_t end_b = end_of(later, b);
    const auto cells = static_cast<uint64_t>(std::min(end_a, end_b) - col);
    const uint32_t patch_a = labelers[before].patch_of_run(a);
    const uint32_t patch_b = labelers[after].patch_of_run(b);
    if (patch_a != no_patch && patch_b != no_patch) {
      link_if_alike(pieces[before][patch_a].seen, pieces[after][patch_b].seen, cells,
                    cells * cell_size);
    }
    col = std::min(end_a, end_b);
    a += col == end_a ? 1 : 0;
    b += col == end_b ? 1 : 0;
  }
}

// A rectangle that fits this shape is decoded only once. A larger one is decoded twice.
Shape reading_shape(const Inputs& inputs) {
  const Shape common = inputs.chunk_shape();
  const Shape many = many_chunks(*inputs.map);
  return many.cols >= common.cols && many.rows >= common.rows ? many : common;
}

class Overlay {
 public:
  Overlay(const Inputs& inputs, FateTable& table, LeafWatch& watch)
      : maps_{inputs.map.get(), inputs.further_maps.front().get()},
        job_(bare(inputs.job)),
        frame_(job_.frame(maps_[before]->info())),
        chunk_(reading_shape(inputs)),
        tile_side_(std::min(inputs.job.tile.value_or(usual_tile_side), usual_tile_side)),
        summarizers_{Summarizer(*maps_[before], job_, hooks_for(watch)),
                     Summarizer(*maps_[after], job_, hooks_for(watch))},
        table_(table),
        watch_(watch) {}

  Result<UnfinishedPatches> descend(const Rect& rect, Rims rims) {
    if (frame_.wraps && rect == frame_.bounds) {  // Across the antimeridian.
      TRY_ASSIGN(auto whole, rims_of({{rect}, {0}}, nullptr, {}));
      rims = std::move(whole.front());
    }
    TRY(visit(rect, nullptr, std::move(rims)));
    return std::move(unfinished_);
  }

 private:
  static CensusHooks hooks_for(LeafWatch& watch) {
    return {.abandoned = [&watch] { return watch.should_stop(); }};
  }

  // `cells` is null until the rectangle has been read.
  Result<> visit(const Rect& rect, const ByDate<Cells>* cells, Rims rims) {
    if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
    const auto is_uniform = [&](const CellSource* map) { return map->uniform_code(rect); };
    if (cells == nullptr && is_uniform(maps_[before]) && is_uniform(maps_[after])) {
      return visit_uniform(rect, rims);
    }
    const Cutting cutting = cells == nullptr
                                ? cut_for_descent(rect, chunk_, {})
                                : cut_for_descent(rect, {tile_side_, tile_side_}, rect);
    if (cutting.parts.size() > 1) {
      TRY_ASSIGN(auto of_parts, rims_of(cutting, cells, std::move(rims)));
      for (size_t i = 0; i < of_parts.size(); ++i) {
        TRY(visit(cutting.parts[i], cells, std::move(of_parts[i])));
      }
      return {};
    }
    if (cells != nullptr) return visit_tile(*cells, rect, rims);
    thread_local ByDate<Cells> chunks;
    for (const Date date : both_dates) {
      TRY(maps_[date]->read(rect, chunks[date]));
      regroup(chunks[date], job_.reclass);
    }
    return visit(rect, &chunks, std::move(rims));
  }

  Result<std::vector<Rims>> rims_of(const Cutting& cutting, const ByDate<Cells>* cells, Rims rims) {
    std::vector<Rims> of_parts(cutting.parts.size());
    for (const Date date : both_dates) {
      Summarizer& summarizer = summarizers_[date];
      std::vector<Summary> summaries;
      for (const Rect& part : cutting.parts) {
        TRY_ASSIGN(summaries.emplace_back(), cells == nullptr
                                                 ? summarizer.summarize(part)
                                                 : summarizer.summarize((*cells)[date], part));
      }
      TRY_ASSIGN(auto facts, hand_down<WholePatch>(std::move(rims[date]), std::move(summaries),
                                                   cutting.merges_after, frame_, as_whole));
      for (size_t i = 0; i < facts.size(); ++i) of_parts[i][date] = std::move(facts[i]);
    }
    return of_parts;
  }

  Result<> visit_uniform(const Rect& rect, const Rims& rims) {
    ByDate<Pieces> pieces;
    for (const Date date : both_dates) {
      const Code code = reclassed(job_.reclass, maps_[date]->uniform_code(rect).value_or(no_data));
      Findings findings;
      Summary summary = label_uniform(code, rect, frame_, findings);
      if (summary.open.empty()) summary.open = std::move(findings.closed);
      TRY_ASSIGN(pieces[date], pieces_of(summary, rims[date], frame_));
    }
    if (!pieces[before].empty() && !pieces[after].empty()) {
      LinkedPatch& earlier = pieces[before].front().seen;
      link_if_alike(earlier, pieces[after].front().seen, earlier.cells, earlier.size);
    }
    return settle(pieces, rect);
  }

  Result<> visit_tile(const ByDate<Cells>& cells, const Rect& tile, const Rims& rims) {
    thread_local ByDate<Labeler> labelers;
    ByDate<Pieces> pieces;
    for (const Date date : both_dates) {
      Findings unused;
      const Summary summary = labelers[date].find_patches(cells[date], tile, frame_, unused);
      TRY_ASSIGN(pieces[date], pieces_of(summary, rims[date], frame_));
    }
    const Ground* ground = frame_.ground;
    for (int64_t y = 0; y < tile.rows; ++y) {
      link_row(labelers, tile, y, ground != nullptr ? ground->area(tile.row + y) : 1, pieces);
    }
    return settle(pieces, tile);
  }

  Result<> settle(const ByDate<Pieces>& pieces, const Rect& rect) {
    for (const Date date : both_dates) {
      for (const UnfinishedPatch& piece : pieces[date]) TRY(unfinished_.add(date, piece, table_));
    }
    watch_.add_progress(rect.cell_count());
    return {};
  }

  ByDate<const CellSource*> maps_;
  Job job_;
  Frame frame_;  // Of the earlier map, whose cells' sizes stand for both.
  Shape chunk_;
  int64_t tile_side_;
  ByDate<Summarizer> summarizers_;
  FateTable& table_;
  LeafWatch& watch_;
  UnfinishedPatches unfinished_;
};

}  // namespace

Result<std::vector<WholePatch>> as_whole(Halves /*halves*/, std::span<const Patch> closed,
                                         Joined& /*joined*/) {
  std::vector<WholePatch> facts;
  facts.reserve(closed.size());
  for (const Patch& patch : closed) facts.push_back({patch.first, patch.area_cells});
  return facts;
}

Result<> UnfinishedPatches::add(Date date, const UnfinishedPatch& piece, FateTable& table) {
  if (piece.seen.cells == piece.cells_in_all) return table.add(date, piece.seen);
  const auto [entry, is_first] = patches.try_emplace({date, piece.seen.first}, piece);
  if (is_first) return {};
  entry->second.seen.add(piece.seen);
  if (entry->second.seen.cells != piece.cells_in_all) return {};
  return table.add(date, patches.extract(entry).mapped().seen);
}

Result<UnfinishedPatches> overlay(const Inputs& inputs, const Rect& rect, Rims rims,
                                  FateTable& table, LeafWatch& watch) {
  return Overlay(inputs, table, watch).descend(rect, std::move(rims));
}

}  // namespace patchcensus
