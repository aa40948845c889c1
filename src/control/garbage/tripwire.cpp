#include "control/garbage/tripwire.h"

#include <algorithm>

#include "base/text.h"

namespace patchcensus {
namespace {

const std::string tripwires_folder = "ledger/tripwires/";

std::string folder_of(uint64_t generation) {
  return tripwires_folder + std::to_string(generation) + "/";
}

}  // namespace

Result<bool> has_tripwire(Store& store, uint64_t generation) {
  const std::string folder = folder_of(generation);
  TRY_ASSIGN(const auto objects, store.list(folder));
  return std::ranges::any_of(
      objects, [&](const ObjectInfo& object) { return object.key.starts_with(folder + "laid_"); });
}

Result<> lay_tripwire(Store& store, uint64_t generation, const std::string& node) {
  TRY_ASSIGN(const bool has_one, has_tripwire(store, generation));
  if (has_one) return {};
  const std::string folder = folder_of(generation);
  TRY(store.put(folder + "intact_" + node, ""));
  return store.put(folder + "laid_" + node, "");
}

Result<> break_tripwires(Store& store, uint64_t generation) {
  const std::string folder = folder_of(generation);
  TRY_ASSIGN(const auto objects, store.list(folder));
  for (const ObjectInfo& object : objects) {
    if (object.key.starts_with(folder + "intact_")) TRY(store.remove(object.key));
  }
  return {};
}

Result<bool> is_tripwire_broken_or_missing(Store& store, uint64_t first, uint64_t end) {
  TRY_ASSIGN(const auto names, store.list_folders(tripwires_folder));
  bool first_has_one = false;
  for (const std::string& name : names) {
    const auto generation = parse_number<uint64_t>(name);
    if (!generation || *generation < first || *generation >= end) continue;
    const std::string folder = folder_of(*generation);
    const std::string laid = folder + "laid_";
    TRY_ASSIGN(const auto objects, store.list(folder));
    for (const ObjectInfo& object : objects) {
      if (!object.key.starts_with(laid)) continue;
      const std::string intact = folder + "intact_" + object.key.substr(laid.size());
      if (!std::ranges::binary_search(objects, intact, {}, &ObjectInfo::key)) return true;
      first_has_one |= *generation == first;
    }
  }
  return !first_has_one;
}

}  // namespace patchcensus
