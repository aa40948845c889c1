// One process's unreliable way to the store.
#pragma once

#include "sim/process.h"
#include "store/memory_store.h"

namespace patchcensus::sim {

// What a node finds where the store should be, if that is not the store.
using Mount = std::shared_ptr<MemoryStore>;

// After an error, a write has happened, will happen later, or never will.
class StoreLink final : public Store {
 public:
  StoreLink(World& world, MemoryStore& objects, const Mount& mount, Process& process)
      : world_(world), objects_(objects), mount_(mount), process_(process) {}

  Result<> put(const std::string& key, std::string_view bytes) override;
  Result<std::string> get(const std::string& key) override;
  Result<> remove(const std::string& key) override;
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override;
  Result<std::vector<std::string>> list_folders(const std::string& folder) override;

  // If set, may kill or crash the process. If it returns false, the store does not answer.
  std::function<bool(const std::string& key)> before_put;

 private:
  [[nodiscard]] std::shared_ptr<Store> target() const {
    return mount_ ? mount_ : borrowed(objects_);
  }
  [[nodiscard]] Result<> reach(const std::function<void()>& write = {});

  World& world_;
  MemoryStore& objects_;
  const Mount& mount_;
  Process& process_;
};

}  // namespace patchcensus::sim
