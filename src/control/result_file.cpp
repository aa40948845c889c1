#include "control/result_file.h"

#include "base/bytes.h"
#include "exec/table_writer.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag result_tag = "PCres002";
constexpr FormatTag tag_without_entries = "PCres001";  // Of release 0.1.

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
    const bool is_old = bytes.starts_with(tag_without_entries);
    TRY_ASSIGN(const std::string_view body,
               unseal(is_old ? tag_without_entries : result_tag, bytes));
    Reader in(body);
    in.require(in.text() == folder);
    ResultFile result{std::string(in.text()), read_table(in)};
    if (!is_old) result.entries = read_region_entries(in);
    in.require(result.document.starts_with('{') &&
               result.entries.has_each_once(result.entries.count()));
    if (in.finished()) return result;
    return fail(Problem::damaged, "is not this job's result");
  };
  return read_promised(store, result_key(folder), submit_again, decode);
}

Result<PatchPart> read_table_part(Store& store, const TablePart& part) {
  TRY_ASSIGN(const std::string bytes, get_promised(store, part.key, submit_again));
  auto decoded = decode_patch_part(bytes);
  if (!decoded || seal_of(bytes) != part.checksum || decoded->patches != part.patches) {
    return damaged_object(part.key, "is damaged", submit_again);
  }
  return decoded;
}

}  // namespace patchcensus
