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

bool is_an_id(std::string_view name) {
  return name.size() == 16 && name.find_first_not_of("0123456789abcdef") == name.npos;
}

std::vector<Suspect> list_index_jobs(Store& store) {
  std::vector<Suspect> suspects;
  for (auto& name : store.list_folders(indexes_area).value_or(std::vector<std::string>())) {
    if (is_an_id(name)) suspects.push_back({indexes_area, std::move(name)});
  }
  return suspects;
}

Result<std::vector<std::string>> list_attempt_folders(Store& store, const Suspect& job) {
  TRY_ASSIGN(auto attempts, store.list_folders(job.folder()));
  for (std::string& attempt : attempts) attempt.insert(0, job.folder()).push_back('/');
  return attempts;
}

}  // namespace patchcensus
