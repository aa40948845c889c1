#include "control/result_file.h"

#include "base/bytes.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag result_tag = "PCres003";

std::string result_key(const std::string& folder) {
  return folder + "result";
}

}  // namespace

Result<> write_result(Store& store, const std::string& folder, const ResultFile& result) {
  Writer out;
  out.text(folder);  // So that another job's result cannot pass for this one.
  out.text(result.document);
  write(out, result.table);
  write(out, result.entries);
  return store.put(result_key(folder), seal(result_tag, out.take()));
}

Result<ResultFile> read_result(Store& store, const std::string& folder) {
  const auto decode = [&](std::string_view bytes) -> Result<ResultFile> {
    TRY_ASSIGN(const std::string_view body, unseal(result_tag, bytes));
    Reader in(body);
    in.require(in.text() == folder);
    ResultFile result{std::string(in.text()), read_table(in), read_region_entries(in)};
    in.require(result.document.starts_with('{') &&
               result.entries.has_each_once(result.entries.count()));
    if (in.finished()) return result;
    return fail(Problem::damaged, "is not this job's result");
  };
  return read_promised(store, result_key(folder), submit_again, decode);
}

Result<std::string> read_table_part(Store& store, const TablePart& part) {
  TRY_ASSIGN(std::string bytes, get_promised(store, part.key, submit_again));
  const auto body = unseal(table_part_tag, bytes);
  if (!body || seal_of(bytes) != part.checksum || body->size() != part.size_bytes) {
    return damaged_object(part.key, "is damaged", submit_again);
  }
  bytes.erase(0, table_part_tag.size()).resize(part.size_bytes);
  return bytes;
}

Result<ParquetFooter> read_table_footer(Store& store, const std::vector<TablePart>& table) {
  TRY_ASSIGN(const std::string bytes, read_table_part(store, table.back()));
  auto footer = decode_footer(bytes);
  if (footer && footer->groups.size() + 1 == table.size()) return footer;
  return damaged_object(table.back().key, "is not this table's footer", submit_again);
}

}  // namespace patchcensus
