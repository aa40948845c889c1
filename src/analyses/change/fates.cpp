#include "analyses/change/fates.h"

#include "analyses/change/report.h"
#include "base/fields.h"
#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

// Calls `column(name, type, encoding, value)` for each column but the two of text, which come last.
void for_each_column(const MapInfo& map, auto column) {
  using enum ColumnType;
  using enum ColumnEncoding;
  using P = const LinkedPatch&;
  const auto area = [&](Uint128 size) {
    return map.cell.gives_areas() ? area_ha(map.cell, size) : undefined;
  };
  column("class", int32, dictionary, [](P p) { return p.code; });
  column("row", int32, delta, [](P p) { return row_of(p.first); });
  column("col", int32, delta, [](P p) { return col_of(p.first); });
  column("cells", int64, delta, [](P p) { return p.cells; });
  column("area_ha", real, dictionary, [&](P p) { return area(p.size); });
  column("shared_cells", int64, delta, [](P p) { return p.shared_cells; });
  column("shared_ha", real, dictionary, [&](P p) { return area(p.shared_size); });
  column("id", int64, delta, [&](P p) { return id_of(p.first, map.shape.cols); });
  column("linked_id", int64, delta,
         [&](P p) { return p.links() == 0 ? 0 : id_of(p.least_link, map.shape.cols); });
}

void add_to(FateTotals::Amount& amount, const FateTotals::Amount& more) {
  amount.patches += more.patches;
  amount.cells += more.cells;
  amount.size += more.size;
}

}  // namespace

void LinkedPatch::add(const LinkedPatch& piece) {
  cells += piece.cells;
  size += piece.size;
  shared_cells += piece.shared_cells;
  shared_size += piece.shared_size;
  least_link = std::min(least_link, piece.least_link);
  greatest_link = std::max(greatest_link, piece.greatest_link);
}

void FateTotals::add(const FateTotals& other) {
  for (const auto& [code, amounts] : other.classes) {
    for (const Date date : both_dates) {
      for (size_t links = 0; links < amounts[date].size(); ++links) {
        add_to(classes[code][date][links], amounts[date][links]);
      }
    }
  }
}

void FateTotals::write(Writer& out) const {
  out.number(classes.size());
  for (const auto& [code, amounts] : classes) {
    write_code(out, code);
    for (const auto& of_date : amounts) {
      for (const Amount& amount : of_date) write_fields(out, amount);
    }
  }
}

FateTotals FateTotals::read(Reader& in) {
  FateTotals totals;
  for (size_t left = in.count(); left > 0; --left) {
    for (auto& of_date : totals.classes[read_code(in)]) {
      for (Amount& amount : of_date) read_fields(in, amount);
    }
  }
  return totals;
}

Json FateTotals::report(const CellSize& cell) const {
  Json rows = Json::array();
  for (const auto& [code, amounts] : classes) {
    for (const Date date : both_dates) {
      for (size_t links = 0; links < amounts[date].size(); ++links) {
        const Amount& amount = amounts[date][links];
        rows.push_back({{"class", code},
                        {"date", date_names[date]},
                        {"fate", fate_names[date][links]},
                        {"patches", amount.patches},
                        {"cells", amount.cells},
                        {"area_ha", hectares(cell, amount.size)}});
      }
    }
  }
  return rows;
}

TableSchema fate_schema() {
  TableSchema schema;
  for_each_column({}, [&](const char* name, ColumnType type, ColumnEncoding encoding,
                          auto /*value*/) { schema.push_back({name, type, encoding}); });
  schema.insert(schema.end(), {{"date", ColumnType::text}, {"fate", ColumnType::text}});
  return schema;
}

Result<> FateTable::add(Date date, const LinkedPatch& patch) {
  const size_t links = patch.links();
  add_to(totals.classes[patch.code][date][links], {1, patch.cells, patch.size});
  waiting_[date][links].push_back(patch);
  return waiting_[date][links].size() == max_batch_rows ? write(date, links) : Result<>();
}

Result<> FateTable::flush() {
  for (const Date date : both_dates) {
    for (size_t links = 0; links < waiting_[date].size(); ++links) TRY(write(date, links));
  }
  return {};
}

Result<> FateTable::write(Date date, size_t links) {
  std::vector<LinkedPatch>& patches = waiting_[date][links];
  if (patches.empty()) return {};
  TableBatch batch(fate_schema());
  batch.rows = patches.size();
  ColumnValues* column = batch.columns.data();
  for_each_column(inputs_.map->info(), [&](const char*, ColumnType, ColumnEncoding, auto value) {
    using Stored = std::conditional_t<std::is_integral_v<decltype(value({}))>, int64_t, double>;
    auto& values = std::get<std::vector<Stored>>(*column++);
    values.reserve(patches.size());
    for (const LinkedPatch& patch : patches) values.push_back(static_cast<Stored>(value(patch)));
  });
  *column++ = TextValues{{date_names[date], batch.rows}};
  *column = TextValues{{fate_names[date][links], batch.rows}};
  patches.clear();
  return outputs_.write(fates_output, batch);
}

}  // namespace patchcensus
