#include "analyses/inline_patches.h"

#include "analyses/run_locally.h"
#include "table/csv_rows.h"

namespace patchcensus {
namespace {

// About 400,000 rows of the usual columns.
constexpr size_t max_csv_bytes = 16 << 20;

}  // namespace

Result<ResultDocument> run_with_inline_patches(Inputs inputs, LeafWatch& watch) {
  if (!inputs.job.patches) return run_locally(std::move(inputs), /*threads=*/1, watch);
  const OutputForm form = output_forms(inputs).at(patches_output);
  std::string csv = csv_header(std::get<TableSchema>(form));
  const auto add_rows = [&csv](const TableBatch& batch) -> Result<> {
    append_csv(batch, csv);
    if (csv.size() <= max_csv_bytes) return {};
    return fail(Problem::bad_input,
                "The table of patches would take more than {} MiB, which is too much for a query; "
                "raise --min-cells, or submit it as a job.",
                max_csv_bytes >> 20);
  };
  inputs.outputs[patches_output] = {.form = form, .rows = add_rows};
  TRY_ASSIGN(ResultDocument result, run_locally(std::move(inputs), /*threads=*/1, watch));
  result.json[inline_patches_key] = std::move(csv);
  return result;
}

}  // namespace patchcensus
