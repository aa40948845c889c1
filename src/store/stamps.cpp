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
  return fmt::format("{}{}_{}_{:016x}{}", stamps_folder, node, number, nonce,
                     after ? fmt::format("_{:08x}", *after) : "");
}

std::optional<Stamp> Stamp::from_key(const std::string& key) {
  if (!key.starts_with(stamps_folder)) return std::nullopt;
  Stamp stamp;
  uint32_t after = 0;
  const int found = std::sscanf(key.c_str() + stamps_folder.size(),
                                "%" SCNu32 "_%" SCNu64 "_%" SCNx64 "_%" SCNx32, &stamp.node,
                                &stamp.number, &stamp.nonce, &after);
  if (found == 4) stamp.after = after;
  return found >= 3 && stamp.key() == key ? std::optional(stamp) : std::nullopt;
}

Result<std::vector<Stamp>> list_stamps(Store& store) {
  TRY_ASSIGN(const auto objects, store.list(stamps_folder));
  std::vector<Stamp> stamps;
  for (const ObjectInfo& object : objects) {
    if (const auto stamp = Stamp::from_key(object.key)) stamps.push_back(*stamp);
  }
  return stamps;
}

std::vector<Stamp> those_that_vouch(const std::vector<Stamp>& listed) {
  std::vector<Stamp> vouching = listed;
  std::erase_if(vouching, [&](const Stamp& stamp) {
    return stamp.after && std::ranges::none_of(listed, std::bind_front(&Stamp::names, stamp));
  });
  return vouching;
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
  return highest_number(those_that_vouch(stamps), stamp.node) > stamp.number;
}

// We cannot tell which were proven. A process may leave several that were not, and their removal
// may still be on its way. But their number is at most one more than that of its last proven one.
std::vector<Stamp> needless_stamps(std::vector<Stamp> stamps, const Stamp& kept, bool is_recorded) {
  constexpr size_t earlier_lives_to_keep = 4;
  std::erase_if(stamps, [&](const Stamp& each) {
    return each.node != kept.node || each.number >= kept.number || kept.names(each);
  });
  std::ranges::stable_sort(stamps, std::greater(), &Stamp::number);
  std::map<uint64_t, uint64_t> highest_of_life;
  for (const Stamp& stamp : stamps) {
    if (is_recorded && highest_of_life.size() == earlier_lives_to_keep) break;
    if (stamp.life() != kept.life()) highest_of_life.try_emplace(stamp.life(), stamp.number);
  }
  std::vector<Stamp> staying;
  std::vector<Stamp> needless;
  for (const Stamp& stamp : stamps) {
    const auto highest = highest_of_life.find(stamp.life());
    if (highest != highest_of_life.end() && stamp.number + 1 >= highest->second) {
      staying.push_back(stamp);
    } else if (std::ranges::none_of(staying, [&](auto& later) { return later.names(stamp); })) {
      needless.push_back(stamp);
    }
  }
  return needless;
}

Result<> remove_stamp(Store& store, const Stamp& stamp, const std::vector<Stamp>& all,
                      const Stamp& kept) {
  if (stamp.life() == kept.life()) return store.remove(stamp.key());
  const std::vector<Stamp> vouching = those_that_vouch(all);
  const bool is_last = std::ranges::none_of(vouching, [&](const Stamp& later) {
    return later.is_or_follows(stamp) && later.number > stamp.number + 1;
  });
  if (is_last && std::ranges::count(vouching, stamp) > 0) {
    const Stamp by_itself{stamp.node, stamp.number, stamp.nonce};
    TRY(store.put(retired_folder_of(stamp) + by_itself.key().substr(stamps_folder.size()), ""));
  }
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
  for (const Stamp& stamp : those_that_vouch(stamps))
    highest[stamp.node] = std::max(highest[stamp.node], stamp.number);
  uint64_t sum = 0;
  for (const auto& [node, number] : highest) sum += number;
  return sum;
}

}  // namespace patchcensus
