#include "control/result_file.h"

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr FormatTag result_tag = "PCres001";

std::string result_key(const std::string& folder) {
  return folder + "result";
}

tl::unexpected<Error> damaged(const std::string& key, std::string_view how) {
  return fail(Problem::damaged, "The object {} in the store is {}; submit the job again.", key,
              how);
}

Result<std::string> get_promised(Store& store, const std::string& key) {
  auto bytes = store.get(key);
  if (!bytes && bytes.error().problem == Problem::not_found) return damaged(key, "missing");
  return bytes;
}

}  // namespace

Result<> write_result(Store& store, const std::string& folder, const ResultFile& result) {
  Writer out;
  out.text(folder);  // So that another job's result cannot pass for this one.
  out.text(result.document);
  out.number(result.table.size());
  for (const TablePart& part : result.table) {
    out.text(part.key);
    out.fixed(part.checksum);
    out.number(part.patches);
  }
  return store.put(result_key(folder), seal(result_tag, out.take()));
}

Result<ResultFile> read_result(Store& store, const std::string& folder) {
  const std::string key = result_key(folder);
  TRY_ASSIGN(const std::string bytes, get_promised(store, key));
  const auto body = unseal(result_tag, bytes);
  if (!body) return damaged(key, "damaged");
  Reader in(*body);
  in.require(in.text() == folder);
  ResultFile result{.document = std::string(in.text())};
  result.table.resize(in.count());
  for (TablePart& part : result.table) {
    part = {std::string(in.text()), in.fixed<uint64_t>(), in.number()};
  }
  if (!in.finished()) return damaged(key, "damaged");
  return result;
}

Result<PatchPart> read_table_part(Store& store, const TablePart& part) {
  TRY_ASSIGN(const std::string bytes, get_promised(store, part.key));
  auto decoded = decode_patch_part(bytes);
  if (!decoded || seal_of(bytes) != part.checksum || decoded->patches != part.patches) {
    return damaged(part.key, "damaged");
  }
  return decoded;
}

}  // namespace patchcensus
