#include "sim/store_link.h"

#include "base/bytes.h"

namespace patchcensus::sim {

namespace {

tl::unexpected<Error> no_answer() {
  return fail(Problem::unavailable, "The store did not answer.");
}

}  // namespace

Result<> StoreLink::reach(const std::function<void()>& write) {
  if (!process_.can_act() || world_.weather.store_is_down) return no_answer();
  if (world_.now() < process_.cut_from_store_until) return no_answer();
  if (world_.dice.chance(world_.weather.store_error)) {
    if (write && world_.dice.chance(0.5)) world_.at(world_.some_time_late(), write);
    return no_answer();
  }
  if (write) {
    write();
    process_.risk_death();
  }
  return {};
}

Result<> StoreLink::put(const std::string& key, std::string_view bytes) {
  if (before_put && process_.can_act() && !before_put(key)) return no_answer();
  // Any write may land late, so it must not matter which of two under one key lands last.
  if (process_.can_act()) {
    const uint64_t first = world_.checksum_of_key.try_emplace(key, checksum(bytes)).first->second;
    world_.require(first == checksum(bytes), "a key decides its content", "{} was given two", key);
  }
  return reach([to = target(), key, bytes = std::string(bytes)] { (void)to->put(key, bytes); });
}

Result<> StoreLink::remove(const std::string& key) {
  process_.is_only_waiting();
  return reach([from = target(), key] { (void)from->remove(key); });
}

Result<std::string> StoreLink::get(const std::string& key) {
  TRY(reach());
  return target()->get(key);
}

Result<std::vector<ObjectInfo>> StoreLink::list(const std::string& folder) {
  TRY(reach());
  return target()->list(folder);
}

Result<std::vector<std::string>> StoreLink::list_folders(const std::string& folder) {
  TRY(reach());
  return target()->list_folders(folder);
}

}  // namespace patchcensus::sim
