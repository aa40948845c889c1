// The head of a job's result: the one object that names all its parts, and those of its outputs.
#pragma once

#include <string>
#include <vector>

#include "base/reserve.h"
#include "cluster/runner.h"
#include "store/store.h"

namespace patchcensus {

struct ResultFile {
  std::string document;  // JSON, served as it is, so every node gives the same bytes.

  std::vector<StoredOutput> outputs;

  // The regions, which the document lacks.
  RegionEntries entries;
};

// These block. `folder` is the attempt's.
[[nodiscard]] std::string result_key(const std::string& folder);

[[nodiscard]] Result<> write_result(Store& store, const std::string& folder,
                                    const ResultFile& result);

// An object that is missing or altered is Problem::damaged, and the sentence names it.
[[nodiscard]] Result<ResultFile> read_result(Store& store, const std::string& folder,
                                             const Reserve& reserve = reserve_nothing);

}  // namespace patchcensus
