#include "table/patch_columns.h"

#include <algorithm>
#include <limits>

namespace patchcensus {
namespace {

// Stands for the value of a column that holds the name of the patch's region.
struct RegionName {};

// Stands for one of the values that come with each patch of a PatchList.
struct MeasuredValue {
  size_t index = 0;
};

// Calls `column(name, type, encoding, value)` for each column that the form has, in order. `value`
// is compiled into the loop over the rows, so only the fields of a patch that it reads are loaded.
void for_each_column(const TableForm& form, auto column) {
  using enum ColumnType;
  using enum ColumnEncoding;
  using P = const Patch&;
  const CellSize cell = form.cell;
  static constexpr double empty = std::numeric_limits<double>::quiet_NaN();
  const auto area = [known = cell.gives_areas()](double value) { return known ? value : empty; };
  const auto length = [known = cell.gives_lengths()](double value) {
    return known ? value : empty;
  };
  const auto centre = [&](Place place) {
    return transformed(form.transform, static_cast<double>(col_of(place)) + 0.5,
                       static_cast<double>(row_of(place)) + 0.5);
  };

  column("class", int32, dictionary, [](P p) { return p.code; });
  column("row", int32, delta, [](P p) { return row_of(p.first); });
  column("col", int32, delta, [](P p) { return col_of(p.first); });
  column("cells", int64, delta, [](P p) { return p.area_cells; });
  column("faces", int64, delta, [](P p) { return p.perimeter_faces; });
  column("area_ha", real, dictionary, [=](P p) { return area(area_ha(cell, p)); });
  column("perimeter_m", real, dictionary, [=](P p) { return length(perimeter_m(cell, p)); });
  if (form.cores) {
    column("core_ha", real, dictionary, [=](P p) { return area(area_ha(cell, p.core_size)); });
    column("cores", int64, dictionary, [](P p) { return p.cores; });
  }
  for (size_t i = 0; i < form.measured.size(); ++i) {
    column(form.measured[i].c_str(), real, dictionary, MeasuredValue{i});
  }
  if (form.map_cols > 0)
    column("id", int64, delta, [&](P p) { return id_of(p.first, form.map_cols); });
  if (form.regions) column("region", text, dictionary, RegionName());
  if (form.points) column("geometry", point, plain, [&](P p) { return centre(p.first); });
}

// The patches of a PatchBatch, without its gaps.
struct KeptPatches {
  PatchBatch batch;
  std::span<const uint32_t> entries;

  [[nodiscard]] size_t size() const { return entries.size(); }
  [[nodiscard]] KeptPatches subspan(size_t at, size_t count) const {
    return {batch, entries.subspan(at, count)};
  }
  Patch operator[](size_t i) const { return batch.at(entries[i]); }
};

// `patches` is a copy, so the compiler knows that storing a value cannot change it.
template <class Patches, class Value>
[[gnu::flatten]] void append_values(const Patches patches, const Value value,
                                    ColumnValues& column) {
  using Type = decltype(value(Patch()));
  using Stored = std::conditional_t<std::is_integral_v<Type>, int64_t, Type>;
  auto& values = std::get<std::vector<Stored>>(column);
  values.resize(values.size() + patches.size());
  Stored* const out = values.data() + values.size() - patches.size();
  for (size_t i = 0; i < patches.size(); ++i) out[i] = static_cast<Stored>(value(patches[i]));
}

}  // namespace

TableSchema patch_schema(const TableForm& form) {
  TableSchema schema;
  for_each_column(form, [&](const char* name, ColumnType type, ColumnEncoding encoding,
                            auto /*value*/) { schema.push_back({name, type, encoding}); });
  if (form.outlines) schema.push_back({"geometry", ColumnType::polygons, ColumnEncoding::plain});
  return schema;
}

PatchRows::PatchRows(TableForm form, TableBatchSink sink)
    : form_(std::move(form)), sink_(std::move(sink)), batch_(patch_schema(form_)) {}

template <class Patches>
Result<> PatchRows::add_rows(const Patches& patches, const std::string& region) {
  // Each column passes over the patches once, so take only as many as the first-level cache holds.
  constexpr size_t rows_at_a_time = 512;
  for (size_t at = 0; at < patches.size();) {
    const size_t rows =
        std::min({patches.size() - at, max_batch_rows - batch_.rows, rows_at_a_time});
    ColumnValues* column = batch_.columns.data();
    for_each_column(form_, [&](const char* /*name*/, ColumnType, ColumnEncoding, auto value) {
      if constexpr (std::is_same_v<decltype(value), RegionName>) {
        append_text(region, rows, *column++);
      } else if constexpr (std::is_same_v<decltype(value), MeasuredValue>) {
        auto& values = std::get<RealValues>(*column++);
        if constexpr (std::is_same_v<Patches, PatchList>) {
          for (size_t i = at; i < at + rows; ++i) values.push_back(patches.row(i)[value.index]);
        }
      } else {
        append_values(patches.subspan(at, rows), value, *column++);
      }
    });
    at += rows;
    batch_.rows += rows;
    if (batch_.rows == max_batch_rows) TRY(flush());
  }
  return {};
}

Result<> PatchRows::add(const PatchList& patches, const std::string& region) {
  return add_rows(patches, region);
}

Result<> PatchRows::add(const PatchList& patches, std::span<const std::string> outlines,
                        const std::string& region) {
  constexpr size_t enough_outline_bytes = 1 << 20;
  if (outlines.size() != patches.size()) {  // Another node's answer may have been malformed.
    return fail(Problem::failed, "{} patches have {} outlines; please report this as a bug.",
                patches.size(), outlines.size());
  }
  for (size_t i = 0; i < patches.size(); ++i) {
    std::get<PolygonValues>(batch_.columns.back()).push_back(outlines[i]);
    outline_bytes_ += outlines[i].size();
    TRY(add_rows(PatchList(patches.subspan(i, 1), patches.row(i)), region));
    if (outline_bytes_ >= enough_outline_bytes) TRY(flush());
  }
  return {};
}

Result<> PatchRows::add(const PatchBatch& patches, const std::string& region) {
  for (size_t at = 0; at < patches.size; at += max_batch_rows) {
    const PatchBatch some = patches.from(at, max_batch_rows);
    kept_.resize(std::max(kept_.size(), some.size));
    size_t count = 0;
    for (uint32_t i = 0; i < some.size; ++i) {
      kept_[count] = i;
      count += some.cells[i] != 0 ? 1 : 0;
    }
    TRY(add_rows(KeptPatches{some, {kept_.data(), count}}, region));
  }
  return {};
}

}  // namespace patchcensus
