#include "outputs/outputs.h"

namespace patchcensus {
namespace {

Result<StoredOutput> complete(Store& store, StoredOutput output, const OutputForm& form,
                              const MapInfo& map) {
  TRY_ASSIGN(const std::string closing, closing_of(form, map, output.parts));
  output.head = head_of(form, output.file_bytes());
  for (OutputPart& part : output.parts) part.index.clear();
  OutputPart last{.size_bytes = closing.size()};
  TRY(output.write_part(store, last, closing));
  output.parts.push_back(last);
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
      StoredOutput output = blank;
      output.parts = std::move(parts);
      return complete(store, std::move(output), entry.second, map);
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
  RasterFragment& waiting = waiting_[name];
  waiting.append(fragment);
  if (waiting.data.size() < destination.raster_part_bytes) return {};
  return put_waiting_fragment(name);
}

void Outputs::add(OutputParts parts) {
  parts_.merge(parts);  // This leaves behind the names that both have.
  for (auto& [name, list] : parts) std::ranges::move(list, std::back_inserter(parts_[name]));
}

Result<OutputParts> Outputs::finish() {
  for (auto& [name, table] : tables_) TRY(table.flush());
  for (const auto& [name, fragment] : waiting_) {
    if (fragment.blocks > 0) TRY(put_waiting_fragment(name));
  }
  return std::move(parts_);
}

Result<> Outputs::put(const std::string& name, OutputPart part, std::string_view bytes) {
  const Destination& destination = destinations_.at(name);
  TRY(destination.put(part, bytes));
  if (destination.complete) parts_[name].push_back(std::move(part));
  return {};
}

Result<> Outputs::put_waiting_fragment(const std::string& name) {
  const RasterFragment fragment = std::exchange(waiting_.at(name), {});
  return put(name, part_of(fragment), fragment.data);
}

}  // namespace patchcensus
