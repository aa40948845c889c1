// The folders of jobs and uploads that a listing of the store shows. The collector, a take-over and
// the count of each user's bytes all name them through this, so that they mean the same ones.
#pragma once

#include <string>
#include <vector>

#include "store/store.h"

namespace patchcensus {

struct Suspect {
  std::string area;
  std::string id;      // Of a job or an upload.
  std::string ending;  // Empty, or apart_ending (ledger/records.h).

  [[nodiscard]] std::string name() const { return area + id + ending; }  // As hold.h has it.
  [[nodiscard]] std::string folder() const { return name() + "/"; }
};

// Of all areas but that of the indexes, which a take-over neither keeps nor holds.
[[nodiscard]] Result<std::vector<Suspect>> list_suspects(Store& store);

// Whether a control node may have given a job or an attempt this name.
[[nodiscard]] bool is_an_id(std::string_view name);

// None if the store refuses to list them, so that all else is still collected.
[[nodiscard]] std::vector<Suspect> list_index_jobs(Store& store);

// The folders of a job's attempts, as map_folder() and result_folder() name them.
[[nodiscard]] Result<std::vector<std::string>> list_attempt_folders(Store& store,
                                                                    const Suspect& job);

}  // namespace patchcensus
