#include "control/garbage/suspects.h"

#include "control/store_layout.h"

namespace patchcensus {

Result<std::vector<Suspect>> list_suspects(Store& store) {
  std::vector<Suspect> suspects;
  for (const std::string& area : {results_area, uploads_area, maps_area}) {
    TRY_ASSIGN(const auto names, store.list_folders(area));
    for (const std::string& name : names) {
      const size_t end = name.size() - (name.ends_with(apart_ending) ? apart_ending.size() : 0);
      suspects.push_back({area, name.substr(0, end), name.substr(end)});
    }
  }
  return suspects;
}

Result<std::vector<std::string>> list_attempt_folders(Store& store, const Suspect& job) {
  TRY_ASSIGN(auto attempts, store.list_folders(job.folder()));
  for (std::string& attempt : attempts) attempt.insert(0, job.folder()).push_back('/');
  return attempts;
}

}  // namespace patchcensus
