#include "store/stamps.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <map>

#include "base/text.h"

namespace patchcensus {
namespace {

const std::string stamps_folder = "ledger/stamps/";
const std::string void_prefix = stamps_folder + "void_";

std::string retired_folder_of(const Stamp& stamp) {
  return fmt::format("ledger/retired/{}_{:08x}/", stamp.node, stamp.life());
}

}  // namespace

std::string Stamp::key() const {
  return fmt::format("{}{}_{}_{:016x}", stamps_folder, node, number, nonce);
}

std::optional<Stamp> Stamp::from_key(const std::string& key) {
  if (!key.starts_with(stamps_folder)) return std::nullopt;
  Stamp stamp;
  const int found =
      std::sscanf(key.c_str() + stamps_folder.size(), "%" SCNu32 "_%" SCNu64 "_%" SCNx64,
                  &stamp.node, &stamp.number, &stamp.nonce);
  return found == 3 && stamp.key() == key ? std::optional(stamp) : std::nullopt;
}

Result<std::vector<Stamp>> list_stamps(Store& store) {
  TRY_ASSIGN(const auto objects, store.list(stamps_folder));
  std::vector<Stamp> stamps;
  for (const ObjectInfo& object : objects) {
    if (const auto stamp = Stamp::from_key(object.key)) stamps.push_back(*stamp);
  }
  return stamps;
}

Result<> void_stamps_before(Store& store, uint64_t generation) {
  return store.put(void_prefix + std::to_string(generation), "");
}

Result<uint64_t> first_generation_with_stamps(Store& store) {
  TRY_ASSIGN(const auto objects, store.list(stamps_folder));
  uint64_t first = 0;
  for (const ObjectInfo& object : objects) {
    if (!object.key.starts_with(void_prefix)) continue;
    first =
        std::max(first, parse_number<uint64_t>(object.key.substr(void_prefix.size())).value_or(0));
  }
  return first;
}

Result<bool> has_stamp(Store& store, const Stamp& stamp) {
  const auto found = store.get(stamp.key());
  if (found || found.error().problem == Problem::not_found) return found.has_value();
  return fail(found.error());
}

Result<bool> has_stamp_or_later(Store& store, const Stamp& stamp) {
  TRY_ASSIGN(const bool has_it, has_stamp(store, stamp));
  if (has_it) return true;
  TRY_ASSIGN(const auto stamps, list_stamps(store));
  return highest_number(stamps, stamp.node) > stamp.number;
}

// We cannot tell which were proven. A process may leave several that were not, and their removal
// may still be on its way. But their number is at most one more than that of its last proven one.
std::vector<Stamp> needless_stamps(std::vector<Stamp> stamps, const Stamp& kept, bool is_recorded) {
  constexpr size_t earlier_lives_to_keep = 4;
  std::erase_if(stamps, [&](const Stamp& each) {
    return each.node != kept.node || each.number >= kept.number;
  });
  std::ranges::stable_sort(stamps, std::greater(), &Stamp::number);
  std::map<uint64_t, uint64_t> highest_of_life;
  for (const Stamp& stamp : stamps) {
    if (is_recorded && highest_of_life.size() == earlier_lives_to_keep) break;
    if (stamp.life() != kept.life()) highest_of_life.try_emplace(stamp.life(), stamp.number);
  }
  std::erase_if(stamps, [&](const Stamp& stamp) {
    const auto highest = highest_of_life.find(stamp.life());
    return highest != highest_of_life.end() && stamp.number + 1 >= highest->second;
  });
  return stamps;
}

Result<> remove_stamp(Store& store, const Stamp& stamp, const std::vector<Stamp>& all,
                      const Stamp& kept) {
  const bool is_last =
      stamp.life() != kept.life() && std::ranges::none_of(all, [&](const Stamp& later) {
        return later.is_or_follows(stamp) && later.number > stamp.number + 1;
      });
  if (is_last)
    TRY(store.put(retired_folder_of(stamp) + stamp.key().substr(stamps_folder.size()), ""));
  return store.remove(stamp.key());
}

Result<bool> has_retired_stamp(Store& store, const Stamp& stamp) {
  const std::string folder = retired_folder_of(stamp);
  TRY_ASSIGN(const auto objects, store.list(folder));
  return std::ranges::any_of(objects, [&](const ObjectInfo& object) {
    const auto retired = Stamp::from_key(stamps_folder + object.key.substr(folder.size()));
    return retired && retired->is_or_follows(stamp);
  });
}

uint64_t highest_number(const std::vector<Stamp>& stamps, uint32_t node) {
  uint64_t highest = 0;
  for (const Stamp& stamp : stamps) {
    if (stamp.node == node) highest = std::max(highest, stamp.number);
  }
  return highest;
}

Result<uint64_t> stamps_so_far(Store& store) {
  TRY_ASSIGN(const auto stamps, list_stamps(store));
  std::map<uint32_t, uint64_t> highest;
  for (const Stamp& stamp : stamps)
    highest[stamp.node] = std::max(highest[stamp.node], stamp.number);
  uint64_t sum = 0;
  for (const auto& [node, number] : highest) sum += number;
  return sum;
}

}  // namespace patchcensus
