#include "control/result_file.h"

#include "base/bytes.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag result_tag = "PCres004";

// No record has the object's size, so a long one is asked for in ever longer beginnings.
Result<std::string> fetch(Store& store, const std::string& key, const Reserve& reserve) {
  constexpr uint64_t usual_bytes = 2 << 20;
  constexpr uint64_t copies = 2;  // As it is stored, and decoded.
  for (uint64_t most_bytes = usual_bytes;; most_bytes *= 2) {
    if (most_bytes > usual_bytes) TRY(reserve(copies * most_bytes));
    auto bytes = get_promised(store, key, submit_again, most_bytes);
    if (!bytes || bytes->size() < most_bytes) return bytes;
  }
}

}  // namespace

std::string result_key(const std::string& folder) {
  return folder + "result";
}

Result<> write_result(Store& store, const std::string& folder, const ResultFile& result) {
  Writer out;
  out.text(folder);  // So that another job's result cannot pass for this one.
  out.text(result.document);
  write(out, result.outputs);
  write(out, result.entries);
  return store.put(result_key(folder), seal(result_tag, out.take()));
}

Result<ResultFile> read_result(Store& store, const std::string& folder, const Reserve& reserve) {
  const auto decode = [&](std::string_view bytes) -> Result<ResultFile> {
    TRY_ASSIGN(const std::string_view body, unseal(result_tag, bytes));
    Reader in(body);
    in.require(in.text() == folder);
    ResultFile result{std::string(in.text()), read_stored_outputs(in, folder),
                      read_region_entries(in)};
    in.require(result.document.starts_with('{') &&
               result.entries.has_each_once(result.entries.count()));
    if (in.finished()) return result;
    return fail(Problem::damaged, "is not this job's result");
  };
  TRY_ASSIGN(const std::string bytes, fetch(store, result_key(folder), reserve));
  auto result = decode(bytes);
  if (!result) return damaged_object(result_key(folder), result.error().message, submit_again);
  return result;
}

}  // namespace patchcensus
