#include "control/result_file.h"

#include "base/bytes.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag result_tag = "PCres004";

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

Result<ResultFile> read_result(Store& store, const std::string& folder) {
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
  return read_promised(store, result_key(folder), submit_again, decode);
}

}  // namespace patchcensus
