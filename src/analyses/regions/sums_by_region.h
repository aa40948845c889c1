// A pass for anything that is a sum over a region's cells, such as densities or transitions.
//
// Each tile is read once, and each region adds up its own cells of it. As in a census, a region is
// reported by the first task that holds all of it.
#pragma once

#include "analyses/analysis.h"
#include "analyses/block_cuts.h"
#include "analyses/regions/region_workload.h"
#include "base/memory_meter.h"
#include "regions/mask.h"

namespace patchcensus {

template <class Sums>
struct OpenSums {
  Rect rect;
  std::map<uint32_t, Sums> by_region;  // Of those that reach beyond it.
};

// `Sums` are of one region, and `Common` is what the result says of all of them. Each has add,
// write and read, as in TilePass.
template <class Sums, class Common>
struct SumsAnswer {
  OpenSums<Sums> summary;
  Common common;
  OutputParts outputs;
  RegionEntries entries;
};

template <class Sums, class Common>
class SumsByRegion : public Pass<SumsAnswer<Sums, Common>> {
 public:
  using Answer = SumsAnswer<Sums, Common>;

  SumsByRegion(Inputs inputs, Cost cost) : inputs_(std::move(inputs)), cost_(cost) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const final {
    return tile_work_area(inputs_, bounds(), plan, static_cast<double>(cost_.per_cell));
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const final {
    return {bounds(), tile_shape(), /*from_corner=*/true, pack_side * pack_side};
  }
  [[nodiscard]] const char* activity() const final { return "Computing"; }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const final {
    return polygons_for_parts(inputs_, parts);
  }
  [[nodiscard]] std::function<Result<>()> step_beside_the_parts() const final {
    if (inputs_.job.grid) return nullptr;
    return [this] { return store_outlines(inputs_); };
  }

 protected:
  using AddCells = std::function<void(std::span<const RowSpan> cells, Sums& sums)>;

  struct Tile {
    Rect rect;
    std::vector<Rect> boxes;  // All its regions' cells lie within these.
    std::function<Result<>(const AddCells&)> for_each_region;
  };

  [[nodiscard]] virtual Result<> visit(const Tile& tile, Common& common,
                                       Outputs& outputs) const = 0;
  [[nodiscard]] virtual std::string entry(const std::string& region, const Sums& sums) const = 0;

  // The result, less its regions.
  [[nodiscard]] virtual Result<Json> report(const Common& common) const = 0;

  Inputs inputs_;

 private:
  class Adder;

  [[nodiscard]] Shape tile_shape() const {
    return painting_chunk(*inputs_.map, {.block_side = inputs_.block_side()});
  }

  // An output covers the job's window, wherever the regions lie.
  [[nodiscard]] Rect bounds() const final {
    return inputs_.outputs.empty() ? inputs_.bounds() : inputs_.frame().bounds;
  }

  std::unique_ptr<Reducer<Answer>> make_reducer(LeafWatch& watch) const final {
    return std::make_unique<Adder>(*this, watch);
  }

  [[nodiscard]] std::string encode(const Answer& answer) const final {
    Writer out;
    out.number(answer.summary.by_region.size());
    for (const auto& [region, sums] : answer.summary.by_region) {
      out.number(region);
      sums.write(out);
    }
    answer.common.write(out);
    write(out, answer.outputs);
    write(out, answer.entries);
    return out.take();
  }

  Result<Answer> decode(const Rect& rect, std::string_view bytes) const final {
    Reader in(bytes);
    OpenSums<Sums> open{rect};
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      const auto region = static_cast<uint32_t>(in.number_up_to(inputs_.regions->size() - 1));
      in.require(inputs_.regions->holds(region) &&
                 open.by_region.emplace(region, Sums::read(in)).second);
      TRY(check_memory_limit());
    }
    Answer answer{std::move(open), Common::read(in), read_output_parts(in),
                  read_region_entries(in)};
    if (in.finished()) return answer;
    return regions_lost_or_repeated();
  }

  Result<Outcome> finish(Answer whole) const final {
    const RegionSet& set = *inputs_.regions;
    LeafWatch unwatched;
    Adder adder(*this, unwatched);
    TRY(adder.add(std::move(whole)));
    for (uint32_t region = 0; region < set.size(); ++region) {
      if (set.box_of(region).empty()) TRY(adder.report(region, {}));  // No tile has met it.
    }
    TRY_ASSIGN(Answer all, adder.take({}));
    if (!inputs_.sinks.entries && !all.entries.has_each_once(set.size())) {
      return regions_lost_or_repeated();
    }
    Outcome outcome{.entries = std::move(all.entries)};
    TRY_ASSIGN(outcome.document, report(all.common));
    for (const auto& [name, destination] : inputs_.outputs) {
      TRY(inputs_.complete_output(name, all.outputs, outcome));
    }
    return outcome;
  }

  Cost cost_;
};

template <class Sums, class Common>
class SumsByRegion<Sums, Common>::Adder final : public Reducer<Answer> {
 public:
  using Open = OpenSums<Sums>;

  Adder(const SumsByRegion& pass, LeafWatch& watch)
      : pass_(pass),
        inputs_(pass.inputs_),
        set_(*inputs_.regions),
        watch_(watch),
        ruler_(inputs_.map->info(), inputs_.map->info().cell),
        outputs_(inputs_.outputs),
        entries_(inputs_.entry_writer()) {}

  Result<Open> leaf(const Rect& rect) override {
    Open open{rect};
    const auto near = set_.placed_polygons_for(rect, rect, set_.placed_polygons());
    for (const Rect& tile : tiles_from_corner(rect, pass_.tile_shape())) {
      if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
      const auto polygons = set_.placed_polygons_for(tile, tile, near);
      if (!polygons.empty() || !inputs_.outputs.empty()) TRY(visit(tile, polygons, open));
      watch_.add_progress(tile.cell_count());
    }
    return without_finished(std::move(open));
  }

  Result<Open> join(Open first, Open second) override {
    first.rect.cols = second.rect.end_col() - first.rect.col;
    first.rect.rows = second.rect.end_row() - first.rect.row;
    for (const auto& [region, sums] : second.by_region) {
      first.by_region[region].add(sums);
      TRY(check_memory_limit());
    }
    return without_finished(std::move(first));
  }

  Result<> add(Answer other) override {
    common_.add(other.common);
    outputs_.add(std::move(other.outputs));
    return entries_.add(std::move(other.entries));
  }

  // A task stores its entries if they take more than so much, and otherwise passes them on.
  Result<Answer> take(Open summary) override {
    Answer answer{std::move(summary), common_};
    TRY_ASSIGN(answer.outputs, outputs_.finish());
    TRY_ASSIGN(answer.entries, entries_.finish(/*max_inline_bytes=*/128 << 10));
    return answer;
  }

  Result<> report(uint32_t region, const Sums& sums) {
    std::string text = pass_.entry(set_.name_of(region), sums);
    return inputs_.sinks.entries ? inputs_.sinks.entries(region, std::move(text))
                                 : entries_.add(region, std::move(text));
  }

 private:
  Result<> visit(const Rect& rect, std::span<const PlacedPolygon> polygons, Open& open) {
    Tile tile{rect};
    for (const PlacedPolygon& polygon : polygons)
      tile.boxes.push_back(intersect(polygon.box, rect));
    tile.for_each_region = [&](const AddCells& add_cells) -> Result<> {
      for (auto rest = polygons; !rest.empty();) {
        const uint32_t region = rest.front().region;
        const size_t count =
            std::ranges::upper_bound(rest, region, {}, &PlacedPolygon::region) - rest.begin();
        const Mask mask(set_, rest.first(count), intersect(rect, set_.box_of(region)), &ruler_);
        add_cells(mask.spans_of_rows(rect.row, rect.end_row()), open.by_region[region]);
        // A tile may hold any number of regions, so their sums must not wait for its end.
        TRY(rect.contains(set_.box_of(region)) ? close(open, region) : check_memory_limit());
        rest = rest.subspan(count);
      }
      return {};
    };
    return pass_.visit(tile, common_, outputs_);
  }

  Result<> close(Open& open, uint32_t region) {
    TRY(report(region, open.by_region.extract(region).mapped()));
    return check_memory_limit();
  }

  Result<Open> without_finished(Open open) {
    for (auto next = open.by_region.begin(); next != open.by_region.end();) {
      const uint32_t region = (next++)->first;
      if (open.rect.contains(set_.box_of(region))) TRY(close(open, region));
    }
    return open;
  }

  const SumsByRegion& pass_;
  const Inputs& inputs_;
  const RegionSet& set_;
  LeafWatch& watch_;
  Ruler ruler_;
  Common common_;
  Outputs outputs_;
  EntryWriter entries_;
};

}  // namespace patchcensus
