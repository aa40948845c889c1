// Densities do not depend on the regions, so each tile is computed once, and each region adds up
// its own cells of it. As in a census, a region is reported by the first task that holds all of it.
#include "analyses/block_cuts.h"
#include "analyses/density/density_tile.h"
#include "analyses/regions/region_workload.h"
#include "regions/mask.h"

namespace patchcensus {
namespace {

// A task stores its entries if they take more than this, and otherwise passes them on.
constexpr size_t max_inline_bytes = 128 << 10;

struct OpenSums {
  Rect rect;
  std::map<uint32_t, DensitySums> by_region;  // Of those that reach beyond it.
};

struct DensityAnswer {
  OpenSums summary;
  ClassesSeen seen;
  OutputParts outputs;
  RegionEntries entries;
};

Shape tile_shape(const Inputs& inputs) {
  return painting_chunk(*inputs.map, {.block_side = inputs.block_side()});
}

class DensityReducer final : public Reducer<DensityAnswer> {
 public:
  DensityReducer(const Inputs& inputs, const DensityQuestion& asked, LeafWatch& watch)
      : inputs_(inputs),
        asked_(asked),
        set_(*inputs.regions),
        watch_(watch),
        ruler_(inputs.map->info(), inputs.map->info().cell),
        outputs_(inputs.outputs),
        entries_(inputs.entry_writer()) {}

  Result<OpenSums> leaf(const Rect& rect) override {
    OpenSums open{rect};
    const auto near = set_.placed_polygons_for(rect, rect, set_.placed_polygons());
    for (const Rect& tile : tiles_from_corner(rect, tile_shape(inputs_))) {
      if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
      const auto polygons = set_.placed_polygons_for(tile, tile, near);
      if (!polygons.empty() || outputs_.wants(density_output)) TRY(visit(tile, polygons, open));
      watch_.add_progress(tile.cell_count());
    }
    return without_finished(open);
  }

  Result<OpenSums> join(OpenSums first, OpenSums second) override {
    first.rect.cols = second.rect.end_col() - first.rect.col;
    first.rect.rows = second.rect.end_row() - first.rect.row;
    for (const auto& [region, sums] : second.by_region) first.by_region[region].add(sums);
    return without_finished(first);
  }

  Result<> add(DensityAnswer other) override {
    seen_.add(other.seen);
    outputs_.add(std::move(other.outputs));
    return entries_.add(std::move(other.entries));
  }

  Result<DensityAnswer> take(OpenSums summary) override {
    DensityAnswer answer{std::move(summary), seen_};
    TRY_ASSIGN(answer.outputs, outputs_.finish());
    TRY_ASSIGN(answer.entries, entries_.finish(max_inline_bytes));
    return answer;
  }

  Result<> report(uint32_t region, const DensitySums& sums) {
    std::string entry = entry_of(set_.name_of(region), sums, inputs_.map->info().cell);
    return inputs_.sinks.entries ? inputs_.sinks.entries(region, std::move(entry))
                                 : entries_.add(region, std::move(entry));
  }

 private:
  Result<> visit(const Rect& rect, std::span<const PlacedPolygon> polygons, OpenSums& open) {
    std::vector<Rect> boxes;
    for (const PlacedPolygon& polygon : polygons) boxes.push_back(intersect(polygon.box, rect));
    TRY_ASSIGN(const auto tile, DensityTile::of(inputs_, asked_, rect, boxes, seen_));
    while (!polygons.empty()) {
      const uint32_t region = polygons.front().region;
      const size_t count =
          std::ranges::upper_bound(polygons, region, {}, &PlacedPolygon::region) - polygons.begin();
      const Mask mask(set_, polygons.first(count), intersect(rect, set_.box_of(region)), &ruler_);
      DensitySums& sums = open.by_region[region];
      for (const RowSpan& span : mask.spans_of_rows(rect.row, rect.end_row())) {
        tile.add_to(sums, span.row, span.col, span.end_col);
      }
      polygons = polygons.subspan(count);
    }
    return tile.write(outputs_);
  }

  Result<OpenSums> without_finished(const OpenSums& all) {
    OpenSums open{all.rect};
    for (const auto& [region, sums] : all.by_region) {
      if (all.rect.contains(set_.box_of(region))) {
        TRY(report(region, sums));
      } else {
        open.by_region[region] = sums;
      }
    }
    return open;
  }

  const Inputs& inputs_;
  const DensityQuestion& asked_;
  const RegionSet& set_;
  LeafWatch& watch_;
  Ruler ruler_;
  ClassesSeen seen_;
  Outputs outputs_;
  EntryWriter entries_;
};

class DensityByRegion final : public Pass<DensityAnswer> {
 public:
  DensityByRegion(Inputs inputs, DensityQuestion asked, Cost cost)
      : inputs_(std::move(inputs)), asked_(std::move(asked)), cost_(cost) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return tile_work_area(inputs_, bounds(), plan, static_cast<double>(cost_.per_cell));
  }

  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override {
    return {bounds(), tile_shape(inputs_), /*from_corner=*/true, pack_side * pack_side};
  }

  [[nodiscard]] const char* activity() const override { return "Computing"; }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return polygons_for_parts(inputs_, parts);
  }

  [[nodiscard]] std::function<Result<>()> step_beside_the_parts() const override {
    if (inputs_.job.grid) return nullptr;
    return [this] { return store_outlines(inputs_); };
  }

 private:
  // The map covers the job's window, wherever the regions lie.
  [[nodiscard]] Rect bounds() const override {
    return inputs_.outputs.empty() ? inputs_.bounds() : inputs_.frame().bounds;
  }

  std::unique_ptr<Reducer<DensityAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<DensityReducer>(inputs_, asked_, watch);
  }

  [[nodiscard]] std::string encode(const DensityAnswer& answer) const override {
    Writer out;
    out.number(answer.summary.by_region.size());
    for (const auto& [region, sums] : answer.summary.by_region) {
      out.number(region);
      sums.write(out);
    }
    answer.seen.write(out);
    write(out, answer.outputs);
    write(out, answer.entries);
    return out.take();
  }

  Result<DensityAnswer> decode(const Rect& rect, std::string_view bytes) const override {
    Reader in(bytes);
    OpenSums open{rect};
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      const auto region = static_cast<uint32_t>(in.number_up_to(inputs_.regions->size() - 1));
      in.require(inputs_.regions->holds(region) &&
                 open.by_region.emplace(region, DensitySums::read(in)).second);
    }
    DensityAnswer answer{std::move(open), ClassesSeen::read(in), read_output_parts(in),
                         read_region_entries(in)};
    if (in.finished()) return answer;
    return regions_lost_or_repeated();
  }

  Result<Outcome> finish(DensityAnswer whole) const override {
    const RegionSet& set = *inputs_.regions;
    LeafWatch unwatched;
    DensityReducer reducer(inputs_, asked_, unwatched);
    TRY(reducer.add(std::move(whole)));
    for (uint32_t region = 0; region < set.size(); ++region) {
      if (set.box_of(region).empty()) TRY(reducer.report(region, {}));  // No tile has met it.
    }
    TRY_ASSIGN(DensityAnswer all, reducer.take({}));
    if (!inputs_.sinks.entries && !all.entries.has_each_once(set.size())) {
      return regions_lost_or_repeated();
    }
    Outcome outcome{.entries = std::move(all.entries)};
    TRY_ASSIGN(outcome.document, rest_of_result(inputs_, asked_, all.seen));
    TRY(inputs_.complete_output(density_output, all.outputs, outcome));
    return outcome;
  }

  Inputs inputs_;
  DensityQuestion asked_;
  Cost cost_;
};

}  // namespace

PassPointer density_by_region(Inputs inputs, DensityQuestion asked, Cost cost) {
  return std::make_shared<DensityByRegion>(std::move(inputs), std::move(asked), cost);
}

}  // namespace patchcensus
