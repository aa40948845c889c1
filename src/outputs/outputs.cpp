#include "outputs/outputs.h"

namespace patchcensus {
namespace {

Result<> add_parts(Store& store, StoredOutput& output, const TableSchema& schema,
                   const MapInfo& map, std::vector<OutputPart> parts) {
  TRY_ASSIGN(const std::string footer, parquet_footer(schema, map, parts));
  output.head = parquet_magic;
  output.parts = std::move(parts);
  return output.append_part(store, footer);
}

Result<> add_parts(Store& store, StoredOutput& output, const RasterLayout& layout,
                   const MapInfo& map, std::vector<OutputPart> parts) {
  TRY_ASSIGN(const TiffFrame frame, tiff_frame(layout, map, parts));
  TRY(output.append_part(store, frame.opening));
  for (const size_t i : frame.order) output.parts.push_back(std::move(parts[i]));
  return {};
}

Result<StoredOutput> complete(Store& store, StoredOutput output, const OutputForm& form,
                              const MapInfo& map, std::vector<OutputPart> parts) {
  TRY(std::visit(
      [&](const auto& its) { return add_parts(store, output, its, map, std::move(parts)); }, form));
  for (OutputPart& part : output.parts) part.index.clear();
  return output;
}

}  // namespace

Destinations destinations_in(Store& store, const std::string& folder, const OutputForms& forms,
                             const MapInfo& map) {
  Destinations destinations;
  for (const auto& entry : forms) {
    const bool is_table = std::holds_alternative<TableSchema>(entry.second);
    const StoredOutput blank{entry.first, is_table ? OutputKind::table : OutputKind::raster,
                             folder};
    Destination& destination = destinations[entry.first] = {entry.second};
    destination.put = [&store, blank](OutputPart& part, std::string_view bytes) {
      return blank.write_part(store, part, bytes);
    };
    destination.complete = [&store, &map, blank, entry](std::vector<OutputPart> parts) {
      return complete(store, blank, entry.second, map, std::move(parts));
    };
  }
  return destinations;
}

Result<> Outputs::write(const std::string& name, const TableBatch& batch) {
  const Destination& destination = destinations_.at(name);
  if (destination.rows) return destination.rows(batch);
  if (!tables_.contains(name)) {
    tables_.try_emplace(name, std::get<TableSchema>(destination.form),
                        [this, name](const RowGroup& group) {
                          return put(name, part_of(group.info), group.bytes);
                        });
  }
  return tables_.at(name).add(batch);
}

Result<> Outputs::write(const std::string& name, const RasterFragment& fragment) {
  const Destination& destination = destinations_.at(name);
  if (destination.fragments) return destination.fragments(fragment);
  const auto& layout = std::get<RasterLayout>(destination.form);
  std::vector<RasterFragment>& levels = waiting_[name];
  levels.resize(layout.reductions().size());
  for (size_t level = 0; level < levels.size(); ++level) {
    levels[level].append(fragment, layout, level);
    if (levels[level].data.size() >= destination.raster_part_bytes) TRY(flush(name, levels[level]));
  }
  return {};
}

void Outputs::add(OutputParts parts) {
  parts_.merge(parts);  // This leaves behind the names that both have.
  for (auto& [name, list] : parts) std::ranges::move(list, std::back_inserter(parts_[name]));
}

Result<OutputParts> Outputs::finish() {
  for (auto& [name, table] : tables_) TRY(table.flush());
  for (auto& [name, levels] : waiting_) {
    for (RasterFragment& level : levels) TRY(flush(name, level));
  }
  return std::move(parts_);
}

Result<> Outputs::put(const std::string& name, OutputPart part, std::string_view bytes) {
  const Destination& destination = destinations_.at(name);
  TRY(destination.put(part, bytes));
  if (destination.complete) parts_[name].push_back(std::move(part));
  return {};
}

Result<> Outputs::flush(const std::string& name, RasterFragment& waiting) {
  if (waiting.blocks == 0 && waiting.tiles.empty()) return {};
  const RasterFragment fragment = std::exchange(waiting, {});
  return put(name, part_of(fragment), fragment.data);
}

}  // namespace patchcensus
