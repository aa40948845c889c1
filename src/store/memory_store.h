// A store that lasts only as long as the process. For many threads at once, but for `contents`.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "store/store.h"

namespace patchcensus {

class MemoryStore final : public Store {
 public:
  Result<> put(const std::string& key, std::string_view bytes) override {
    const std::lock_guard lock(*mutex_);
    contents[key] = bytes;
    return {};
  }

  Result<std::string> get(const std::string& key) override {
    const std::shared_lock lock(*mutex_);
    const auto found = contents.find(key);
    if (found == contents.end()) return fail(Problem::not_found, "There is no object {}.", key);
    return found->second;
  }

  Result<> remove(const std::string& key) override {
    std::unique_lock lock(*mutex_);
    const bool was_there = contents.erase(key) > 0;
    lock.unlock();
    if (was_there && on_remove) on_remove(key);
    return {};
  }

  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    const std::shared_lock lock(*mutex_);
    std::vector<ObjectInfo> found;
    for (auto at = contents.lower_bound(folder);
         at != contents.end() && at->first.starts_with(folder); ++at) {
      found.push_back({at->first, at->second.size()});
    }
    return found;
  }

  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    std::vector<std::string> names;
    TRY_ASSIGN(const auto below, list(folder));
    for (const ObjectInfo& object : below) {
      const size_t slash = object.key.find('/', folder.size());
      if (slash == std::string::npos) continue;
      const std::string name = object.key.substr(folder.size(), slash - folder.size());
      if (names.empty() || names.back() != name) names.push_back(name);
    }
    return names;
  }

  std::map<std::string, std::string> contents;
  std::function<void(const std::string& key)> on_remove;  // If set.

 private:
  std::shared_ptr<std::shared_mutex> mutex_ = std::make_shared<std::shared_mutex>();
};

}  // namespace patchcensus
