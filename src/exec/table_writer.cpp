#include "exec/table_writer.h"

#include "raster/table_metadata.h"

namespace patchcensus {
namespace {

Result<> store_part(Store& store, const std::string& folder, RowGroup part,
                    std::vector<TablePart>& table) {
  const std::string sealed = seal(table_part_tag, part.bytes);
  table.push_back({fmt::format("{}{:016x}.patches", folder, seal_of(sealed)), seal_of(sealed),
                   part.bytes.size(), std::move(part.info)});
  return store.put(table.back().key, sealed);
}

}  // namespace

TableWriter::TableWriter(Store& store, const std::string& folder, const TableForm& form)
    : groups_(patch_schema(form),
              [this, &store, folder](RowGroup group) {
                return store_part(store, folder, std::move(group), parts_);
              }),
      rows_(form, [this](const TableBatch& batch) { return groups_.add(batch); }) {}

Result<> TableWriter::finish(std::vector<TablePart>& table) {
  TRY(rows_.flush());
  TRY(groups_.flush());
  table.insert(table.end(), parts_.begin(), parts_.end());
  return {};
}

Result<> store_footer(Store& store, const std::string& folder, const TableForm& form,
                      std::vector<TablePart>& table) {
  ParquetFooter footer{patch_schema(form)};
  TRY_ASSIGN(footer.metadata, table_metadata(form));
  for (TablePart& part : table) {
    if (part.group.chunks.size() != footer.schema.size() ||
        part.group.size_bytes() != part.size_bytes) {
      return fail(
          Problem::failed,
          "A worker described the part {} of the patch table wrongly; please report this as a bug.",
          part.key);
    }
    footer.groups.push_back({part.group.rows, std::exchange(part.group.chunks, {})});
  }
  return store_part(store, folder, {.bytes = encode_footer(footer)}, table);
}

}  // namespace patchcensus
