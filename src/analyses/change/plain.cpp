#include "analyses/change/plain.h"

#include "analyses/change/by_region.h"
#include "analyses/change/fates.h"
#include "analyses/change/report.h"
#include "analyses/moving_window.h"
#include "census/run_reference.h"
#include "raster/vector/burned_source.h"
#include "reference/plain_namer.h"

namespace patchcensus {
namespace {

using Row = ByDate<std::vector<Code>>;

// Gives `take` the reclassed codes of each row of both maps, and the size of a cell in that row.
Result<> for_each_row_of_both(const Inputs& inputs,
                              const std::function<void(const Row&, uint64_t)>& take) {
  const Rect bounds = inputs.frame().bounds;
  const int64_t band_rows = std::clamp<int64_t>((1 << 24) / bounds.cols, 1, 1024);
  for (const Rect& band : tiles_of(bounds, {max_side_cells, band_rows})) {
    ByDate<std::vector<Code>> codes;
    for (const Date date : both_dates) {
      Inputs of_date = inputs_at(date, inputs);
      of_date.job.window = band;
      TRY(for_each_row(*of_date.map, of_date.job, [&](const std::vector<Code>& row) -> Result<> {
        codes[date].insert(codes[date].end(), row.begin(), row.end());
        return {};
      }));
    }
    for (int64_t y = 0; y < band.rows; ++y) {
      Row row;
      for (const Date date : both_dates) {
        const auto start = codes[date].begin() + y * band.cols;
        row[date].assign(start, start + band.cols);
      }
      take(row, cell_size_in(inputs.map->info(), band.row + y));
    }
  }
  return {};
}

Result<Json> fates_of(const Inputs& inputs) {
  ByDate<PlainNamer> namers{PlainNamer(inputs.frame()), PlainNamer(inputs.frame())};
  const auto name = [&](const Row& row, uint64_t /*cell_size*/) {
    return ByDate<std::vector<Place>>{namers[before].add_row(row[before]),
                                      namers[after].add_row(row[after])};
  };
  TRY(for_each_row_of_both(inputs, name));
  std::map<std::pair<Date, Place>, LinkedPatch> patches;
  TRY(for_each_row_of_both(inputs, [&](const Row& row, uint64_t cell_size) {
    const auto names = name(row, cell_size);
    for (const Date date : both_dates) {
      for (size_t x = 0; x < row[date].size(); ++x) {
        if (row[date][x] == no_data) continue;
        LinkedPatch& patch = patches[{date, names[date][x]}];
        patch.first = names[date][x];
        patch.code = row[date][x];
        patch.cells += 1;
        patch.size += cell_size;
        if (row[before][x] == row[after][x]) patch.link(names[1 - date][x], 1, cell_size);
      }
    }
  }));
  Outputs outputs(inputs.outputs);
  FateTable table(inputs, outputs);
  for (const auto& [key, patch] : patches) TRY(table.add(key.first, patch));
  TRY(table.flush());
  TRY(outputs.finish());
  return table.totals.report(inputs.map->info().cell);
}

// A map of one class on another's grid. Where a region sees no-data in it lies outside the region.
class BlankMap final : public CellSource {
 public:
  explicit BlankMap(const CellSource& like) : like_(like) {}

  [[nodiscard]] const MapInfo& info() const override { return like_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return like_.chunk_shape(); }
  Result<> read(const Rect& rect, Cells& cells) const override {
    cells.reset(rect);
    std::fill_n(cells.data(), rect.cell_count(), 0);
    cells.palette.fill(no_data);
    cells.palette[0] = 1;
    return {};
  }

 private:
  const CellSource& like_;
};

Result<Transitions> transitions_in(const Region& region, Inputs inputs) {
  const BlankMap blank(*inputs.map);
  const BurnedSource burned(blank, region, {});
  inputs.job.window = intersect(burned.box(), inputs.frame().bounds);
  Transitions transitions;
  if (inputs.job.window->empty()) return transitions;
  std::vector<bool> is_inside;
  TRY(for_each_row(burned, {.window = inputs.job.window},
                   [&](const std::vector<Code>& row) -> Result<> {
                     for (const Code code : row) is_inside.push_back(code != no_data);
                     return {};
                   }));
  size_t cell = 0;
  TRY(for_each_row_of_both(inputs, [&](const Row& row, uint64_t cell_size) {
    for (size_t x = 0; x < row[before].size(); ++x) {
      if (is_inside[cell++]) transitions.add(row[before][x], row[after][x], {1, cell_size});
    }
  }));
  return transitions;
}

Result<ResultDocument> compare_by_region(Inputs inputs) {
  TRY(load_gdal());
  ResultDocument result;
  Transitions all;
  for (const Region& region : std::exchange(inputs.polygons, {})) {
    TRY_ASSIGN(const Transitions own, transitions_in(region, inputs));
    result.regions.push_back(entry_of(region.name, own, inputs.map->info()));
    all.add(own);
  }
  TRY_ASSIGN(result.json, change_without_regions(inputs, all));
  return result;
}

}  // namespace

Result<ResultDocument> compare_plainly(const Inputs& inputs, const PassListener& on_pass) {
  if (inputs.regions) return compare_by_region(inputs);
  ByDate<Json> censuses;
  for (const Date date : both_dates) {
    TRY_ASSIGN(auto census, all_analyses().front().verify(inputs_at(date, inputs), on_pass));
    censuses[date] = std::move(census.json);
  }
  Transitions transitions;
  TRY(for_each_row_of_both(inputs, [&](const Row& row, uint64_t cell_size) {
    for (size_t x = 0; x < row[before].size(); ++x) {
      transitions.add(row[before][x], row[after][x], {1, cell_size});
    }
  }));
  ResultDocument result;
  if (inputs.outputs.contains(fates_output)) {
    TRY_ASSIGN(result.json[fates_output], fates_of(inputs));
  }
  TRY_ASSIGN(const Json rest, report_change(inputs, censuses, transitions));
  result.json.update(rest);
  add_warnings_and_run(result.json, inputs.job, inputs.map->info());
  return result;
}

}  // namespace patchcensus
